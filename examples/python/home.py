"""Which cluster of which group is this client's. Any address may pass to a host of another."""

import asyncio
import os
import re
from collections import Counter

import client_pb2 as wire

Origin = tuple[str, str]  # A host's group and cluster.
LOOPBACK = r"(?i)(localhost|127(\.[0-9]+){3}|\[?::1]?):[0-9]+"


class Home:
    """The cluster that most seeds lead to, and from the first lease on, that one for good."""

    def __init__(self, seeds: list[str], group: str | None = None, tls: bool = False) -> None:
        if group is None and not tls and not all(re.fullmatch(LOOPBACK, seed) for seed in seeds):
            group = os.environ.get("TENURE_GROUP")
            if not group:
                raise ValueError(
                    "a client without TLS must name its group, as an address may pass to another's"
                    " host. Give the id that `tenure status` shows as group=, or set TENURE_GROUP"
                )
        if group is not None and not re.fullmatch("[0-9a-z]{1,7}", group):
            raise ValueError(f"{group!r} is not a group's id; `tenure status` shows it")
        self.known = asyncio.Event()
        self.forbidden = False  # A host has refused the certificate, and none has taken it since.
        self._seeds, self._group = set(seeds), group
        # With nothing but addresses to go by, a seed that answers alone may be the stranger.
        self._needs_majority = not group and not tls
        self._votes: dict[str, Origin | None] = {}
        self._pinned: Origin | None = None

    def heard(self, address: str, origin: Origin | None) -> None:
        """A connection has been greeted, or with None has ended before that."""
        if address in self._seeds and not self._pinned:
            self._votes[address] = origin
            if self._has_majority() or len(self._votes) == len(self._seeds):
                self.known.set()

    def objection_to(self, host: Origin) -> str | None:
        """Why such a host is not to be used."""
        if not self._is_eligible(host):
            why = f"this client names group {self._group}, which `tenure status` must show"
        elif self._pinned:
            if host == self._pinned:
                return None
            why = "this client belongs to another. If that is gone for good, make a new client"
        elif self._needs_majority and not self._has_majority():
            why = (
                "most of the seeds are silent or lead elsewhere."
                " Start them, or name the group that `tenure status` shows (group=...)"
            )
        elif self._leads(host):
            return None
        else:
            why = "at least as many seeds lead elsewhere; name hosts of one cluster"
        return f"its group and cluster are {host}, but {why}"

    def objection_to_lease(self, host: Origin, lease: wire.Lease) -> str | None:
        """Its host may have been in no group when it was greeted."""
        giver = lease.mint_prefix[1:].partition("-")[0], host[1]
        self._pinned = self._pinned or giver
        return self.objection_to(giver)

    def doubt(self) -> str | None:
        """Why none of the seeds that answer is used, if that is so."""
        objections = {seed: self.objection_to(vote) for seed, vote in self._votes.items() if vote}
        if self._pinned or not objections or not all(objections.values()):
            return None
        return "{}: {}".format(*objections.popitem())

    def _is_eligible(self, host: Origin) -> bool:
        return self._group in (None, host[0])

    def _has_majority(self) -> bool:
        return any(2 * count > len(self._seeds) for count in self._tally().values())

    def _leads(self, host: Origin) -> bool:
        tally = self._tally()
        leading = {origin for origin in tally if tally[origin] == max(tally.values())}
        # Hosts that name no group lose a tie, as they may be blank hosts of the same cluster.
        named = {origin for origin in leading if origin[0]}
        return {host} == named if named else not leading or host in leading

    def _tally(self) -> Counter[Origin]:
        return Counter(vote for vote in self._votes.values() if vote and self._is_eligible(vote))
