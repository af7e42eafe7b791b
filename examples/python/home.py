"""Which cluster of which group is this client's. Any address may pass to a host of another."""

import asyncio
from collections import Counter

import client_pb2 as wire

Origin = tuple[str, str]  # A host's group and cluster.
NAMELESS = "", ""  # What a host from before release 0.3.1 says of itself.


class Home:
    """The cluster that most seeds lead to, and from the first lease on, that one for good."""

    def __init__(self, seeds: list[str]) -> None:
        self.known = asyncio.Event()
        self._seeds = set(seeds)
        self._votes: dict[str, Origin | None] = {}
        self._pinned: Origin | None = None
        self._all_named = False

    def heard(self, address: str, origin: Origin | None) -> None:
        """A connection has been greeted, or with None has ended before that."""
        if address in self._seeds and not self._pinned:
            self._votes[address] = origin
            majority = any(2 * count > len(self._seeds) for count in self._tally().values())
            if majority or len(self._votes) == len(self._seeds):
                self.known.set()

    def admits(self, host: Origin) -> bool:
        if not self._pinned:
            tally = self._tally()
            leading = {origin for origin in tally if tally[origin] == max(tally.values())}
            # Hosts that name no group lose a tie: they may be blank, or yet to be upgraded.
            named = {origin for origin in leading if origin[0]}
            return {host} == named if named else not leading or host in leading
        if host == NAMELESS:
            return not self._all_named
        return host[0] == self._pinned[0] and self._pinned[1] in ("", host[1])

    def admits_lease(self, host: Origin, lease: wire.Lease) -> bool:
        """A lease names its group even if its host is nameless."""
        group = lease.mint_prefix[1:].partition("-")[0]
        if self._pinned and group != self._pinned[0]:
            return False
        if not self._pinned or not self._pinned[1]:
            self._pinned = group, host[1]
        self._all_named |= lease.api_level >= 2 and host != NAMELESS
        return True

    def _tally(self) -> Counter[Origin]:
        return Counter(vote for vote in self._votes.values() if vote)
