"""One connection to one host: framing, the check of who answers, and whether it still does."""

import asyncio
import contextlib
import itertools
import math
import socket
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import client_pb2 as wire
from google.protobuf.message import DecodeError

from certificates import REVOKED, Tls
from home import Home, Origin

PASSING = (wire.UNKNOWN, wire.UNAVAILABLE, wire.OVERLOADED)
ATTEMPT_SECONDS = 2.0
SLOW_MEMORY_SECONDS = 15.0
CONNECT_SECONDS = 1.0
PING_SECONDS = 2.0
GIVE_UP_SECONDS = 8.0
TICK_SECONDS = 0.25
SILENT_TICKS = 4
UPLOAD_BYTES_PER_TICK = 256 << 10
FRAME_BYTES = (4 << 20) + (64 << 10)


async def resolve(host: str, port: str) -> Sequence[tuple[Any, ...]]:
    """On a thread of its own: the game may have filled the loop's pool."""
    thread = ThreadPoolExecutor(1, "tenure-resolver")
    found = thread.submit(socket.getaddrinfo, host, port, 0, socket.SOCK_STREAM)
    thread.shutdown(wait=False)
    return await asyncio.wrap_future(found)


def failure(code: wire.ErrorCode, message: str) -> wire.Response:
    return wire.Response(failure=wire.Failure(code=code, message=message))


def frame(request: wire.Request) -> bytes:
    body = request.SerializeToString()
    return len(body).to_bytes(4, "big") + bytes(body)


@dataclass
class Errand:
    """What the attempts of one call share. One that has been repeated may yet succeed."""

    deadline: float
    patience: float = ATTEMPT_SECONDS  # For the next attempt, while its host answers pings.
    late_success: asyncio.Future[wire.Response] = field(default_factory=asyncio.Future)


class Link:
    """Opened on demand, and shared by any number of calls."""

    def __init__(
        self,
        address: str,
        tls: Tls | None,
        home: Home,
        notice: Callable[[wire.Tenancy], None],
    ) -> None:
        self._address, self._tls, self._home, self._notice = address, tls, home, notice
        self._running: asyncio.Task[None] | None = None
        self._writer: asyncio.StreamWriter | None = None
        self._dialled = asyncio.Event()
        self._trouble = ""
        self._began_at: object = None  # The address that its last connection tried first.
        self._one_of_several = False  # Its name had several addresses.
        self._ids = itertools.count(1)
        self._waiting: dict[int, asyncio.Future[wire.Response]] = {}
        self._slow_seconds, self._slow_until = 0.0, -math.inf
        self._unheard_since: float | None = None
        self._probing: asyncio.Task[None] | None = None
        self._minding: asyncio.Task[None] | None = None
        self._redials: set[asyncio.Task[None]] = set()
        self._silent_ticks = 0
        self._unanswered: dict[int, wire.Request] = {}
        self._successor: Link | None = None
        self._overtaken: list[Link] = []

    def latest(self) -> "Link":
        """The one to use, as a link whose connection falls silent gives way to another."""
        return self._successor.latest() if self._successor else self

    def silence(self) -> float:
        """For how long the host has owed a sign of life; for ever, if the connection failed."""
        return 0 if self._unheard_since is None else time.monotonic() - self._unheard_since

    def connected(self) -> bool:
        return self._writer is not None

    async def connects_within(self, seconds: float) -> bool:
        """If not, it goes on trying."""
        return bool(self._writer or await self._dial(seconds))

    def probe(self) -> None:
        """Finds out in the background whether the host answers, once a second at most."""
        if self._probing is None or self._probing.done():
            self._probing = asyncio.create_task(self._probe())

    async def call(
        self, request: wire.Request, seconds: float, errand: Errand | None = None
    ) -> wire.Response:
        """One attempt. Once the request is on its way, any trouble is UNKNOWN."""
        number = request.id = next(self._ids)
        if request.ByteSize() > FRAME_BYTES:  # The host would hang up, on every other call too.
            return failure(wire.TOO_LARGE, "a state has at most 4 MiB, and an id 256 bytes")
        grace = request.activate.wait_ms / 1000 + (self._grace(errand, seconds) if errand else 0)
        wait_end = time.monotonic() + seconds + grace
        writer = self._writer or await self._dial(seconds)
        if writer is None or writer.is_closing():
            return failure(wire.UNAVAILABLE, f"cannot use {self._address}: {self._trouble}")
        answer: asyncio.Future[wire.Response] = asyncio.Future()
        self._waiting[number] = answer
        outcomes = [answer, errand.late_success] if errand else [answer]
        sent_at = time.monotonic()

        async def goes_on_after(timeout: float) -> bool:
            timeout = min(timeout, wait_end - time.monotonic())
            done, _ = await asyncio.wait(outcomes, timeout=timeout, return_when="FIRST_COMPLETED")
            return not done and time.monotonic() < wait_end

        if errand and not request.activate.wait_ms:
            answer.add_done_callback(lambda _: self._note_if_slow(answer.result(), sent_at))
        self._expect_answer()
        self._unanswered[number] = request
        if self._minding is None or self._minding.done():
            self._minding = asyncio.create_task(self._mind_silence(writer))
        writer.write(frame(request))
        try:
            # A wait for an owner, or for a slow host, lasts only while the host is alive.
            while await goes_on_after(PING_SECONDS / 2 if grace else seconds):
                if grace and not await self._answers_ping(wait_end - time.monotonic()):
                    break
        finally:
            if errand and not answer.done():
                self._keep_listening(number, errand)
            else:
                del self._waiting[number]
        if answer.done():
            return answer.result()
        return failure(wire.UNKNOWN, f"{self._address} did not answer")

    def try_next_address(self) -> None:
        """Hangs up if no call is lost by that, and its name has another address."""
        if self._running and self._writer and self._one_of_several and not self._waiting:
            self._running.cancel()

    def close(self) -> None:
        for task in self._running, self._probing, self._minding, *self._redials:
            if task:
                task.cancel()
        while self._overtaken:
            self._overtaken.pop().close()

    def _expect_answer(self) -> None:
        if self._unheard_since is None:
            self._unheard_since = time.monotonic()

    async def _mind_silence(self, writer: asyncio.StreamWriter) -> None:
        """Counts ticks and not time, so that a pause of this process is not blamed on the host."""
        while self._unanswered and self._silent_ticks < GIVE_UP_SECONDS / TICK_SECONDS:
            await asyncio.sleep(TICK_SECONDS)
            self._silent_ticks += 1
            backlog = sum(request.ByteSize() for request in self._unanswered.values())
            late = self._silent_ticks - SILENT_TICKS - backlog // UPLOAD_BYTES_PER_TICK
            if self._silent_ticks == 2:
                writer.write(frame(wire.Request(id=next(self._ids))))
            elif late >= 0 and late % 2 == 0 and len(self._redials) < 2 and not self._successor:
                redial = asyncio.create_task(self._redial())
                self._redials.add(redial)
                redial.add_done_callback(self._redials.discard)

    async def _redial(self) -> None:
        """A firewall may have forgotten the connection. It may also be slow, so its calls go on."""
        fresh = Link(self._address, self._tls, self._home, self._notice)
        try:
            if not await fresh._answers_ping() or self._successor:
                return
            self._successor = fresh
        finally:
            if self._successor is not fresh:
                fresh.close()
        fresh._slow_seconds, fresh._slow_until = self._slow_seconds, self._slow_until
        fresh._overtaken = [link for link in (*self._overtaken, self) if link.connected()]
        self._overtaken = []
        asyncio.get_running_loop().call_later(SLOW_MEMORY_SECONDS, self.close)
        # A renewal has no time to lose, so either connection's answer counts.
        for number, request in list(self._unanswered.items()):
            if request.HasField("renew") and (answer := self._waiting.get(number)):
                again = await fresh.call(wire.Request(renew=request.renew), ATTEMPT_SECONDS)
                if again.HasField("lease") and not answer.done():
                    answer.set_result(again)

    def _heard(self) -> None:
        self._unheard_since, self._silent_ticks = None, 0
        for redial in self._redials:
            redial.cancel()

    def _grace(self, errand: Errand, seconds: float) -> float:
        """A slow host must serve each repeat too, ahead of the object's next call."""
        now = time.monotonic()
        patience = max(errand.patience, 2 * self._slow_seconds if now < self._slow_until else 0)
        return max(0, min(patience, errand.deadline - now) - seconds)

    def _note_if_slow(self, answer: wire.Response, sent_at: float) -> None:
        now = time.monotonic()
        verdict = not answer.HasField("failure") or answer.failure.code not in PASSING
        if verdict and 2 * (now - sent_at) > ATTEMPT_SECONDS:
            self._slow_seconds, self._slow_until = now - sent_at, now + SLOW_MEMORY_SECONDS

    def _keep_listening(self, number: int, errand: Errand) -> None:
        """A late failure is ignored, as it says nothing of the repeats."""

        def hear(answer: asyncio.Future[wire.Response]) -> None:
            if not errand.late_success.done() and not answer.result().HasField("failure"):
                errand.late_success.set_result(answer.result())

        self._waiting[number].add_done_callback(hear)
        errand.late_success.add_done_callback(lambda _: self._waiting.pop(number))
        errand.patience = 2 * ATTEMPT_SECONDS

    async def _answers_ping(self, seconds: float = PING_SECONDS) -> bool:
        return bool((await self.call(wire.Request(), min(seconds, PING_SECONDS))).HasField("done"))

    async def _probe(self) -> None:
        await self._answers_ping()
        # A machine that is gone resets nothing, and its address may have a new host by now.
        if self._running and self._writer and self.silence() > GIVE_UP_SECONDS:
            self._running.cancel()
        await asyncio.sleep(1)

    async def _dial(self, seconds: float) -> asyncio.StreamWriter | None:
        if self._running is None or self._running.done():
            self._dialled, self._trouble = asyncio.Event(), "it has yet to say whose host it is"
            self._expect_answer()
            self._running = asyncio.create_task(self._run())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):  # On 3.11, wait_for can swallow a cancellation.
                await self._dialled.wait()
        return self._writer

    async def _run(self) -> None:
        """The connection's whole life."""
        origin = writer = watch = None
        try:
            reader, writer = await self._connect()
            watch = asyncio.create_task(self._watch(reader, writer))
            writer.write(b"TNC1" + frame(wire.Request(id=next(self._ids))))
            async with asyncio.timeout(PING_SECONDS):
                greeting = await self._receive(reader)
            self._home.forbidden = greeting.failure.code == wire.FORBIDDEN
            if greeting.HasField("failure"):
                raise ConnectionError(greeting.failure.message)
            origin = greeting.origin.group, greeting.origin.cluster
            self._home.heard(self._address, origin)
            await self._home.known.wait()
            self._hang_up_if(self._home.objection_to(origin))
            self._writer = writer
            self._dialled.set()
            while True:
                self._deliver(await self._receive(reader), origin)
        except (OSError, EOFError, DecodeError) as error:
            self._trouble = str(error) or repr(error)
        finally:
            self._heard()
            self._unanswered.clear()
            if self._minding:
                self._minding.cancel()
            self._writer, self._minding, self._unheard_since = None, None, -math.inf
            self._dialled.set()
            if watch:
                watch.cancel()
            if writer:
                writer.close()
            if origin is None:
                self._home.heard(self._address, None)
            for answer in self._waiting.values():
                if not answer.done():
                    answer.set_result(failure(wire.UNKNOWN, f"{self._address}: {self._trouble}"))

    async def _connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        """A slow resolver gets all the time that it needs, and then each address a second."""
        host, _, port = self._address.rpartition(":")
        host = host.strip("[]")
        found = await resolve(host, port)
        trouble = OSError(f"{host} has no address")
        self._one_of_several = len(found) > 1
        # The last may be a sick host's. Its place is looked for, as resolvers turn the order too.
        turn = next((at + 1 for at, each in enumerate(found) if each == self._began_at), 0)
        found = [*found[turn:], *found[:turn]]
        self._began_at = found[0] if found else None
        for *_, (ip, number, *_) in found:
            try:
                async with asyncio.timeout(CONNECT_SECONDS):
                    reader, writer = await asyncio.open_connection(
                        str(ip),
                        int(number),
                        ssl=self._tls.context() if self._tls else None,
                        server_hostname=host if self._tls else None,
                    )
            except OSError as error:
                trouble = error
                continue
            if not (self._tls and self._tls.is_revoked(writer)):
                return reader, writer
            writer.transport.abort()
            trouble = OSError(REVOKED)
        raise trouble

    async def _watch(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if self._tls:
            reader.set_exception(OSError(await self._tls.until_distrusted(writer)))
            writer.transport.abort()

    async def _receive(self, reader: asyncio.StreamReader) -> wire.Response:
        length = int.from_bytes(await reader.readexactly(4), "big")
        self._heard()
        body = bytearray()
        while len(body) < length:  # A large answer that trickles in is no silence.
            body += await reader.readexactly(min(length - len(body), 16 << 10))
            self._heard()
        return wire.Response.FromString(bytes(body))

    def _deliver(self, response: wire.Response, origin: Origin) -> None:
        self._hang_up_if(self._home.objection_to(origin))
        if response.HasField("lease"):
            self._hang_up_if(self._home.objection_to_lease(origin, response.lease))
        self._unanswered.pop(response.id, None)
        answer = self._waiting.get(response.id)
        if answer and not answer.done():
            answer.set_result(response)
        elif response.HasField("wanted"):
            self._notice(response.wanted)
        elif response.id == 0 and response.HasField("failure"):
            raise ConnectionError(response.failure.message)

    @staticmethod
    def _hang_up_if(objection: str | None) -> None:
        if objection:
            raise ConnectionError(objection)
