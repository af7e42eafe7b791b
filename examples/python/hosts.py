"""Chooses a host for each request."""

import asyncio
import random
import zlib
from collections.abc import Callable

import client_pb2 as wire

from certificates import Tls
from home import Home
from link import PING_SECONDS, Errand, Link

Name = tuple[str, str]  # An object's class and id.
QUIET_SECONDS = 0.75 * PING_SECONDS  # Longer than between the pings beside a waiting claim.
DIAL_SECONDS = 0.25


class Hosts:
    """Sends a call to its object's primary if that is known. Any other host passes it on."""

    def __init__(
        self,
        seeds: list[str],
        group: str | None,
        tls: Tls | None,
        notice: Callable[[wire.Tenancy], None],
    ) -> None:
        self._seeds, self._tls, self._notice = seeds, tls, notice
        self._home = Home(seeds, group, tls is not None)
        self._trouble = "no answer yet"  # What the last attempt that failed was told.
        self._links: dict[str, Link] = {}
        # The session's own calls must not queue behind states, so they have their own connections.
        self._session_links: dict[str, Link] = {}
        self._last_good: Link | None = None
        self._routes = wire.Routes()
        self._refreshing: asyncio.Task[None] | None = None

    async def call(
        self, request: wire.Request, name: Name | None, seconds: float, errand: Errand | None = None
    ) -> wire.Response:
        """One attempt. A call with no name is the session's own."""
        if name:
            response = await self._towards(name).call(request, seconds, errand)
        else:
            response = await self._call_for_session(request, seconds, errand)
        failed = response.HasField("failure")
        self._trouble = response.failure.message if failed else self._trouble
        astray = failed and response.failure.code in (wire.UNKNOWN, wire.UNAVAILABLE)
        if response.failure.code == wire.UNAVAILABLE and not self._routes.hosts:
            # Until there are routes, a name's other addresses are the only other hosts.
            for link in (self._links if name else self._session_links).values():
                link.try_next_address()
        wants_routes = response.misrouted or astray or not self._routes.hosts
        if wants_routes and (self._refreshing is None or self._refreshing.done()):
            self._refreshing = asyncio.create_task(self._refresh())
        return response

    def code_for_no_session(self) -> wire.ErrorCode:
        return wire.FORBIDDEN if self._home.forbidden else wire.UNAVAILABLE

    def trouble(self) -> str:
        """Why calls fail. The last may have gone to a silent seed, which says little."""
        return self._home.doubt() or self._trouble

    def close(self) -> None:
        if self._refreshing:
            self._refreshing.cancel()
        for link in *self._links.values(), *self._session_links.values():
            link.latest().close()

    async def _call_for_session(
        self, request: wire.Request, seconds: float, errand: Errand | None
    ) -> wire.Response:
        """Stays with one host for as long as that answers each call before the next, and well."""
        if not self._home.known.is_set():
            for seed in self._seeds:  # Their answers decide which cluster is meant.
                self._link(self._links, seed).probe()
        link, self._last_good = (self._last_good or self._any(self._session_links)).latest(), None
        # Many faults stop new connections and spare old ones, even if those carry states.
        busy = [each for each in self._links.values() if each.connected() and self._answers(each)]
        if busy and not await link.connects_within(DIAL_SECONDS):
            spare = [e for e in self._session_links.values() if e.connected() and not e.silence()]
            return await random.choice(spare or busy).call(request, seconds, errand)
        response = await link.call(request, seconds, errand)
        if not response.HasField("failure"):
            self._last_good = link
        return response

    async def _refresh(self) -> None:
        response = await self._any(self._links).call(wire.Request(routes=wire.Empty()), 2)
        if response.routes.hosts:
            self._routes = response.routes
        await asyncio.sleep(0.2)  # No more often than this.

    def _towards(self, name: Name) -> Link:
        """Goes round a primary that does not answer, as only the way to it may be broken."""
        primary = self._primary(name)
        if primary and self._answers(link := self._link(self._links, primary)):
            return link
        return self._any(self._links)

    def _any(self, links: dict[str, Link]) -> Link:
        """One that owes no answer, if there is one."""
        known = [self._link(links, address) for address in {*self._routes.hosts, *self._seeds}]
        answering = [link for link in known if self._answers(link)]
        return random.choice([e for e in answering if not e.silence()] or answering or known)

    @staticmethod
    def _answers(link: Link) -> bool:
        if link.silence() < QUIET_SECONDS:
            return True
        link.probe()
        return False

    def _link(self, links: dict[str, Link], address: str) -> Link:
        if address not in links:
            links[address] = Link(address, self._tls, self._home, self._notice)
        links[address] = links[address].latest()
        return links[address]

    def _primary(self, name: Name) -> str | None:
        for table in self._routes.classes:
            if table.class_name == name[0] and table.primaries:
                index = table.primaries[zlib.crc32(name[1].encode()) * len(table.primaries) >> 32]
                return self._routes.hosts[index] if index >= 0 else None
        return None
