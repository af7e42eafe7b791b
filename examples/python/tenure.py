"""A Tenure client for asyncio. docs/wire.md gives the reasons for what it does."""

import asyncio
import contextlib
import ssl
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from pathlib import Path
from typing import Self

import client_pb2 as wire

from certificates import Tls
from clock import lease_clock
from hosts import Hosts, Name
from link import PASSING
from session import RESTARTS, Session, Slot, TenureError, may_pass, repeat

__all__ = ["Owned", "Tenure", "TenureError"]


def require_bytes(state: object) -> None:
    """Protobuf would take None for an empty state."""
    if not isinstance(state, bytes):
        raise TypeError(f'a state is bytes, not {type(state).__name__}; b"" empties an object')


class Owned:
    """One grant of one object. `await owned.wanted.wait()` returns when someone waits for it."""

    def __init__(self, session: Session, name: Name, slot: Slot, grant: wire.Grant) -> None:
        self.id, self.epoch, self.wanted = name[1], grant.epoch, slot.wanted
        self.version, self.state = grant.version, grant.state
        self._session, self._name, self._slot = session, name, slot
        self._hold = session.hold(name, grant.epoch)
        self._turn = asyncio.Lock()
        self._unsettled: wire.Write | None = None
        self._may_repeat = False  # Another call settled the last write, unknown to the game.

    def is_owned(self) -> bool:
        """Turns false, for good, before anyone else can be granted the object."""
        return self._session.owns(self._name, self._slot)

    async def write(self, state: bytes) -> None:
        """After UNKNOWN the object is still owned, and the next write or read repeats this one."""
        require_bytes(state)
        async with self._turn:
            await self._write(state)

    async def write_and_release(self, state: bytes) -> None:
        """Saves and lets go in one commit. Ownership ends even if the write fails."""
        require_bytes(state)
        async with self._turn:
            if not self._unsettled and not self._is_settled_repeat(state):
                write = wire.Write(hold=self._hold, version=self.version + 1, state=state)
                write.release = True
                await self._part(wire.Request(write=write))
                self.version, self.state = write.version, state
                return
            try:
                await self._write(state)
            finally:
                await self._release()

    async def read(self) -> bytes:
        async with self._turn:
            await self._settle()
            return (await self._use(wire.Request(read=self._hold))).contents.state

    async def delete(self) -> None:
        async with self._turn:
            await self._part(wire.Request(delete=self._hold))

    async def release(self) -> None:
        async with self._turn:
            await self._release()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.release()

    def _require_owned(self) -> None:
        if not self.is_owned():
            raise TenureError(wire.STALE_EPOCH, f"{self.id} was released or lost")

    def _is_settled_repeat(self, state: bytes) -> bool:
        return self._may_repeat and not self._unsettled and state == self.state

    async def _write(self, state: bytes) -> None:
        if self._is_settled_repeat(state):
            self._require_owned()
            self._may_repeat = False
            return
        if not self._unsettled or self._unsettled.state != state:
            await self._settle()
        await self._save(wire.Write(hold=self._hold, version=self.version + 1, state=state))

    async def _release(self) -> None:
        self._session.let_go(self._name, self._slot)
        await self._slot.vacated.wait()

    async def _part(self, request: wire.Request) -> None:
        self._require_owned()
        # The next owner may be granted before the answer is here, so ownership ends now.
        self._slot.letting_go = True
        try:
            await self._session.call(request, self._name)
            self._slot.grant = None  # Nothing is left to release.
        finally:
            self._slot.letting_go = False
            self._session.let_go(self._name, self._slot)

    async def _settle(self) -> None:
        """Repeats a write that ended UNKNOWN. If that fails, the call behind it was not made."""
        try:
            if self._unsettled:
                await self._save(self._unsettled)
                self._may_repeat = True
        except TenureError as error:
            self._slot.unattended = False
            code = error.last.code or wire.UNAVAILABLE
            raise TenureError(code, f"an earlier write is not settled ({error})") from error

    async def _save(self, write: wire.Write) -> None:
        await self._use(wire.Request(write=write, unsure=self._unsettled is not None))
        self.version, self.state, self._unsettled = write.version, write.state, None
        self._may_repeat = False

    async def _use(self, request: wire.Request) -> wire.Response:
        self._require_owned()
        self._slot.unattended = False
        try:
            return await self._session.call(request, self._name)
        except TenureError as error:
            harmless = (wire.UNAVAILABLE, wire.OVERLOADED, wire.RULES_UNMET, wire.TOO_LARGE)
            if error.code == wire.UNKNOWN and may_pass(error.last, unsure=True):
                if request.HasField("write"):
                    self._unsettled, self._slot.unattended = request.write, True
            elif error.code not in harmless:
                self._session.let_go(self._name, self._slot)
            raise
        except asyncio.CancelledError:  # Whoever cancelled it has left the object behind.
            self._session.let_go(self._name, self._slot)
            raise


def needs_new_session(error: TenureError) -> bool:
    """Whether a claim had no effect, and only needs a session that is opened from now on."""
    return error.code == wire.NOT_JOINED and error.last.needs_new_session


class Tenure:
    """Use it with `async with`. Name a few hosts of one cluster, by their listen addresses.

    Beyond loopback it needs `tls`, or the id of the `group`, which may come from TENURE_GROUP.
    """

    def __init__(
        self,
        *hosts: str,
        group: str | None = None,
        label: str = "game server",
        timeout: float = 15,
        tls: str | Path | ssl.SSLContext | None = None,
    ) -> None:
        self._hosts = Hosts(list(hosts), group, None if tls is None else Tls(tls), self._notice)
        self._label, self._timeout = label, timeout
        self._opening: asyncio.Task[TenureError | None] | None = None
        self._session: Session | None = None
        self._renewals: asyncio.Task[None] | None = None
        self._superseded: dict[Session, asyncio.Task[None]] = {}
        self._tidying: set[asyncio.Task[object]] = set()
        self._closing = self._closed = False

    async def __aenter__(self) -> Self:
        self._closing = self._closed = False
        try:
            await self._live_session()
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        self._closing = True
        deadline = time.monotonic() + self._timeout
        try:
            while self._tidying and (left := deadline - time.monotonic()) > 0:
                await asyncio.wait(self._tidying, timeout=left)
        finally:
            self._closed = True
            for task in self._opening, *self._tidying:
                if task:
                    task.cancel()
            await self._end_session()
            for session, renewals in self._superseded.items():
                renewals.cancel()
                await session.close()
            self._superseded.clear()
            self._hosts.close()

    async def activate(
        self,
        class_name: str,
        id: str,
        if_owned: wire.IfOwned = wire.FAIL,
        *,
        create: bool = False,
        accept_loss: bool = False,
        wait: float = 30,
    ) -> Owned:
        claim = class_name, id, if_owned, create, accept_loss, wait
        gone = wire.NOT_FOUND, wire.LOST
        try:
            return await self._activate(*claim)
        except TenureError as unsure:
            if needs_new_session(unsure):
                return await self._activate(*claim)
            if unsure.code != wire.UNKNOWN or unsure.last.code not in gone:
                raise
            # No repeat can succeed if the object is gone. Ask afresh, after the withdrawal.
            try:
                async with asyncio.timeout(unsure.seconds_left):
                    return await self._activate(*claim)
            except (TenureError, TimeoutError) as error:
                if isinstance(error, TenureError) and error.code in gone:
                    raise
                raise unsure from error

    async def _activate(
        self,
        class_name: str,
        id: str,
        if_owned: wire.IfOwned,
        create: bool,
        accept_loss: bool,
        wait: float,
    ) -> Owned:
        began = time.monotonic()
        session, name = await self._live_session(), (class_name, id)
        # The cluster sees a session as one owner, so its own claimants must take turns here.
        while slot := session.slots.get(name):
            if slot.unattended or (slot.grant and not session.owns(name, slot)):
                session.let_go(name, slot)
            if not slot.letting_go:
                raise TenureError(wire.OWNED, f"this client holds or awaits {id}")
            async with self._in_time(began, f"{id} is still being released"):
                await slot.vacated.wait()
        # On the wire, zero is the longest wait.
        wait_ms = 0 if if_owned == wire.FAIL else max(1, round(min(wait, 60) * 1000))
        claim = wire.Activate(
            class_name=class_name,
            id=id,
            session=session.id,
            request=next(session.requests),
            create=create,
            if_owned=if_owned,
            wait_ms=wait_ms,
            accept_loss=accept_loss,
            replace_own=True,
        )
        return await self._claim(session, name, claim.request, wire.Request(activate=claim), began)

    async def mint(self, class_name: str, state: bytes | None = None) -> Owned:
        """A state is saved as version 1."""
        try:
            return await self._mint(class_name, state)
        except TenureError as error:
            if not needs_new_session(error):
                raise
            return await self._mint(class_name, state)

    async def _mint(self, class_name: str, state: bytes | None) -> Owned:
        began = time.monotonic()
        session = await self._live_session()
        number = next(session.requests)
        mint = wire.Mint(class_name=class_name, session=session.id, request=number, state=state)
        name = class_name, f"{session.mint_prefix}{number}"
        return await self._claim(session, name, number, wire.Request(mint=mint), began)

    async def prefetch(self, class_name: str, id: str, *, create: bool = False) -> bool:
        """Has the object brought here for a later activation. False if that cannot be done now."""
        session = self._session
        if session is None or not session.valid():
            if not self._closed:
                self._reopen()
            return False
        call = wire.Prefetch(class_name=class_name, id=id, session=session.id, create=create)
        response = await session.hint(wire.Request(prefetch=call), (class_name, id))
        if response.failure.code in (wire.INVALID, wire.TOO_LARGE):
            raise TenureError(response.failure.code, response.failure.message)
        return not response.HasField("failure")

    async def _claim(
        self, session: Session, name: Name, number: int, request: wire.Request, began: float
    ) -> Owned:
        slot = session.slots[name] = Slot(unclaimed=request.HasField("mint"))
        if slot.unclaimed:
            slot.minted_version = int(request.mint.HasField("state"))
            self._before_closing(slot.settled.wait)
        try:
            grant = slot.grant = (await session.call(request, name, time.monotonic() - began)).grant
        except BaseException as error:
            refused = isinstance(error, TenureError) and error.code != wire.UNKNOWN
            undo = wire.Activate(class_name=name[0], id=name[1], session=session.id, request=number)
            undo.withdraw = True
            session.let_go(name, slot, None if refused else undo)
            if isinstance(error, TenureError) and error.last.needs_new_session:
                self._supersede(session)
            if isinstance(error, TenureError) and needs_new_session(error):
                raise
            if (
                isinstance(error, TenureError)
                and error.last.code == wire.NOT_JOINED
                and await session.was_never_granted(slot, error.seconds_left)
            ):
                raise TenureError(wire.NOT_JOINED, error.last.message) from None
            raise
        if not session.owns(name, slot):
            session.let_go(name, slot)
            raise TenureError(wire.UNKNOWN, "the grant was revoked or had lapsed when it arrived")
        slot.unclaimed = False
        slot.settled.set()
        if slot.wanted_epoch == grant.epoch:
            slot.wanted.set()
        return Owned(session, name, slot, grant)

    def _supersede(self, old: Session) -> None:
        """The next claim opens a new session. The old one lasts, to save what it holds."""
        if old is self._session and self._renewals:
            self._superseded[old] = self._renewals
            self._session = self._renewals = None

    def _before_closing(
        self, work: Callable[[], Coroutine[None, None, object]], restarts: int = RESTARTS
    ) -> None:
        """Only this client can delete the object of a mint that was given up, in any session."""

        def ended(task: asyncio.Task[object]) -> None:
            self._tidying.discard(task)
            if task.cancelled() and restarts:  # A shutdown cancels every task.
                self._before_closing(work, restarts - 1)

        if not self._closed:
            task = asyncio.create_task(work())
            self._tidying.add(task)
            task.add_done_callback(ended)

    def _orphaned(self, name: Name, minted_version: int) -> None:
        self._before_closing(lambda: self._delete(name, minted_version))

    async def _delete(self, name: Name, minted_version: int) -> None:
        """A later version shows that somebody has found the object and saved it."""
        try:
            orphan = await self.activate(*name, wire.WAIT)
            await (orphan.release() if orphan.version > minted_version else orphan.delete())
        except TenureError as error:
            if error.code in (*PASSING, wire.RULES_UNMET, wire.SESSION_EXPIRED, wire.STALE_EPOCH):
                await asyncio.sleep(1)
                self._orphaned(name, minted_version)

    async def _live_session(self) -> Session:
        """Each caller waits for one timeout at most, however many others wait."""
        async with self._in_time(time.monotonic(), "no session could be opened"):
            while True:
                if self._closed or (self._closing and asyncio.current_task() not in self._tidying):
                    raise TenureError(wire.INVALID, "the client is closed")
                if self._session and self._session.valid():
                    return self._session
                opening = self._reopen()
                await asyncio.wait([opening])  # Unlike `await`, it passes no cancellation on.
                error = None if opening.cancelled() else opening.result()
                if error and error.code != wire.UNAVAILABLE:
                    raise error

    @contextlib.asynccontextmanager
    async def _in_time(self, began: float, trouble: str) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(began + self._timeout - time.monotonic()):
                yield
        except TimeoutError:
            code = self._hosts.code_for_no_session()
            raise TenureError(code, f"{trouble} ({self._hosts.trouble()})") from None

    def _reopen(self) -> asyncio.Task[TenureError | None]:
        if self._opening is None or self._opening.done():
            self._opening = asyncio.create_task(self._replace_session())
        return self._opening

    async def _replace_session(self) -> TenureError | None:
        """Returns its failure, as nobody may be waiting any more."""
        await self._end_session()
        try:
            self._session = await self._open_session()
        except TenureError as error:
            return error
        self._renewals = asyncio.create_task(self._session.keep_alive())
        return None

    async def _open_session(self) -> Session:
        request = wire.Request(open_session=wire.OpenSession(label=self._label))
        sent_at = lease_clock()  # Of the first attempt, which can only shorten the lease.
        try:
            lease = (await repeat(self._hosts, request, None, self._timeout)).lease
        except TenureError as error:
            code = self._hosts.code_for_no_session() if error.code in PASSING else error.code
            why = self._hosts.trouble()
            raise TenureError(code, f"no session could be opened ({why})") from error
        return Session(self._hosts, lease, sent_at, self._timeout, self._orphaned)

    async def _end_session(self) -> None:
        if self._session and self._renewals:
            self._renewals.cancel()
            await self._session.close()
            self._session = None

    def _notice(self, tenancy: wire.Tenancy) -> None:
        for session in self._session, *self._superseded:
            if session and session.id == tenancy.session:
                session.note_wanted(tenancy)
