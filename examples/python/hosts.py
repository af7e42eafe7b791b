"""Connections to a cluster's hosts: framing, and choosing a host for each request."""

import asyncio
import contextlib
import itertools
import random
import ssl
import time
import zlib
from collections.abc import Callable

import client_pb2 as wire

Name = tuple[str, str]  # An object's class and id.
CONNECT_SECONDS = 1.0
PING_SECONDS = 2.0


def failure(code: wire.ErrorCode, message: str) -> wire.Response:
    return wire.Response(failure=wire.Failure(code=code, message=message))


class Link:
    """One host's connection, opened on demand and shared by any number of calls."""

    def __init__(
        self, address: str, tls: ssl.SSLContext | None, notice: Callable[[wire.Tenancy], None]
    ) -> None:
        self._address, self._tls, self._notice = address, tls, notice
        self._writer: asyncio.StreamWriter | None = None
        self._reading: asyncio.Task[None] | None = None
        self._dialling = asyncio.Lock()
        self._ids = itertools.count(1)
        self._waiting: dict[int, asyncio.Future[wire.Response]] = {}

    async def call(self, request: wire.Request, seconds: float) -> wire.Response:
        """One attempt. Once the request is on its way, any trouble is UNKNOWN."""
        try:
            writer = await asyncio.wait_for(self._connect(), CONNECT_SECONDS)
        except OSError as error:
            return failure(wire.UNAVAILABLE, f"cannot reach {self._address}: {error!r}")
        number = request.id = next(self._ids)
        self._waiting[number] = asyncio.get_running_loop().create_future()
        answer = self._waiting[number]
        body = request.SerializeToString()
        writer.write(len(body).to_bytes(4, "big") + body)
        wait_end = time.monotonic() + seconds + request.activate.wait_ms / 1000
        try:
            await asyncio.wait([answer], timeout=min(seconds, PING_SECONDS / 2))
            if not request.activate.wait_ms:
                await asyncio.wait([answer], timeout=wait_end - time.monotonic())
            # A wait for an owner lasts only while the host shows that it is alive.
            while not answer.done() and time.monotonic() < wait_end and await self._answers_ping():
                await asyncio.wait([answer], timeout=PING_SECONDS / 2)
        finally:
            del self._waiting[number]
        if answer.done():
            return answer.result()
        return failure(wire.UNKNOWN, f"{self._address} did not answer")

    async def _answers_ping(self) -> bool:
        return bool((await self.call(wire.Request(), PING_SECONDS)).HasField("done"))

    def close(self) -> None:
        if self._reading:
            self._reading.cancel()

    async def _connect(self) -> asyncio.StreamWriter:
        async with self._dialling:
            if self._writer is None:
                host, _, port = self._address.rpartition(":")
                reader, writer = await asyncio.open_connection(
                    host.strip("[]"), port, ssl=self._tls
                )
                writer.write(b"TNC1")
                self._writer = writer
                self._reading = asyncio.create_task(self._read(reader, writer))
            return self._writer

    async def _read(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        why = "the connection was closed"
        try:
            with contextlib.suppress(OSError, EOFError):
                while True:
                    length = int.from_bytes(await reader.readexactly(4), "big")
                    response = wire.Response.FromString(await reader.readexactly(length))
                    answer = self._waiting.get(response.id)
                    if answer and not answer.done():
                        answer.set_result(response)
                    elif response.HasField("wanted"):
                        self._notice(response.wanted)
                    elif response.id == 0:
                        why = response.failure.message
        finally:
            self._writer = None
            writer.close()
            for answer in self._waiting.values():
                if not answer.done():
                    answer.set_result(failure(wire.UNKNOWN, f"{self._address}: {why}"))


class Hosts:
    """Sends a call to its object's primary if that is known. Any other host passes it on."""

    def __init__(
        self, seeds: list[str], tls: ssl.SSLContext | None, notice: Callable[[wire.Tenancy], None]
    ) -> None:
        self._seeds, self._tls, self._notice = seeds, tls, notice
        self._links: dict[str, Link] = {}
        self._routes = wire.Routes()
        self._refreshing: asyncio.Task[None] | None = None

    async def call(self, request: wire.Request, name: Name | None, seconds: float) -> wire.Response:
        """One attempt, at any host if there is no name."""
        response = await self._link(name).call(request, seconds)
        failed = response.HasField("failure")
        astray = failed and response.failure.code in (wire.UNKNOWN, wire.UNAVAILABLE)
        wants_routes = response.misrouted or astray or not self._routes.hosts
        if wants_routes and (self._refreshing is None or self._refreshing.done()):
            self._refreshing = asyncio.create_task(self._refresh())
        return response

    def close(self) -> None:
        if self._refreshing:
            self._refreshing.cancel()
        for link in self._links.values():
            link.close()

    async def _refresh(self) -> None:
        response = await self._link(None).call(wire.Request(routes=wire.Empty()), 2)
        if response.routes.hosts:
            self._routes = response.routes
        await asyncio.sleep(0.2)  # No more often than this.

    def _link(self, name: Name | None) -> Link:
        address = name and self._primary(name)
        address = address or random.choice([*self._routes.hosts, *self._seeds])
        if address not in self._links:
            self._links[address] = Link(address, self._tls, self._notice)
        return self._links[address]

    def _primary(self, name: Name) -> str | None:
        for table in self._routes.classes:
            if table.class_name == name[0] and table.primaries:
                index = table.primaries[zlib.crc32(name[1].encode()) * len(table.primaries) >> 32]
                return self._routes.hosts[index] if index >= 0 else None
        return None
