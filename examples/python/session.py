"""A session: its lease, the calls made under it, and the objects that it holds or awaits."""

import asyncio
import contextlib
import itertools
import random
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass, field

import client_pb2 as wire

from clock import lease_clock
from hosts import Hosts, Name
from link import ATTEMPT_SECONDS, PASSING, PING_SECONDS, Errand

SAVE_SECONDS = 2
RESTARTS = 3  # Of work that is cancelled. A game may cancel tasks until none is left.


class TenureError(Exception):
    """With any code but UNKNOWN, nothing was granted or written."""

    def __init__(
        self,
        code: wire.ErrorCode,
        message: str,
        last: wire.Failure | None = None,
        seconds_left: float = 0,
    ) -> None:
        super().__init__(f"{wire.ErrorCode.Name(code)}: {message}")
        self.code = code
        self.last = last or wire.Failure(code=code)  # What the last attempt was told.
        self.seconds_left = seconds_left  # Of the call's timeout.


def may_pass(failure: wire.Failure, unsure: bool) -> bool:
    """Only a repeat settles an unknown attempt, so unmet rules then get time to mend."""
    mending = unsure and failure.code == wire.RULES_UNMET and failure.retry_after_ms > 0
    return mending or failure.code in PASSING


async def repeat(
    hosts: Hosts,
    request: wire.Request,
    name: Name | None,
    seconds: float,
    session: "Session | None" = None,
) -> wire.Response:
    """Sends the same request until it has a verdict, or the session that is given has ended."""
    errand = Errand(time.monotonic() + seconds)
    wait_end = time.monotonic() + request.activate.wait_ms / 1000
    unsure = request.unsure
    backoff = 0.02
    try:
        while not errand.late_success.done():
            sent_at = time.monotonic()
            allowed = min(ATTEMPT_SECONDS, errand.deadline - sent_at)
            if session and request.WhichOneof("call") in ("activate", "mint"):
                request.position = session.position
            response = await hosts.call(request, name, allowed, errand)
            if not response.HasField("failure"):
                return response
            if errand.late_success.done():
                break
            last = response.failure
            # An attempt that lasted so long was waiting for an owner, if it could: not counted.
            if time.monotonic() - sent_at > 2 * PING_SECONDS:
                errand.deadline = min(time.monotonic(), wait_end) + seconds
            unsure |= last.code == wire.UNKNOWN and not request.HasField("read")
            request.unsure = unsure and request.HasField("write")
            delay = last.retry_after_ms / 1000 + random.uniform(backoff / 2, backoff)
            if session and last.position > request.position:  # The host only wants a later date.
                session.position, delay = max(session.position, last.position), 0
            # Sent to a busy host at the last moment, a write would end unknown.
            busy = not unsure and last.code == wire.OVERLOADED and request.HasField("write")
            latest = errand.deadline - (min(ATTEMPT_SECONDS, seconds / 3) if busy else 0)
            ended = session and not session.valid()
            if not may_pass(last, unsure) or time.monotonic() + delay > latest or ended:
                # A refusal says nothing about an earlier attempt that went unanswered.
                code = wire.UNKNOWN if unsure else last.code
                raise TenureError(code, last.message, last, errand.deadline - time.monotonic())
            await asyncio.wait([errand.late_success], timeout=delay)
            backoff = min(2 * backoff, 0.5)
            if request.activate.wait_ms:  # Zero would be the longest wait.
                request.activate.wait_ms = max(1, round((wait_end - time.monotonic()) * 1000))
        return errand.late_success.result()
    finally:
        errand.late_success.cancel()


@dataclass
class Slot:
    """A session's dealings with one object. Notices may overtake a grant, so they are kept here."""

    grant: wire.Grant | None = None
    wanted_epoch: int = 0
    revoked_epoch: int = 0
    letting_go: bool = False
    unattended: bool = False  # The game has made no call since a write ended UNKNOWN.
    saving_until: float = 0  # The game was told that it is wanted, and may save until then.
    unclaimed: bool = False  # A mint whose id the game has not learned, and so cannot delete.
    minted_version: int = 0
    ungranted: bool = False  # Its withdrawal has found no grant.
    wanted: asyncio.Event = field(default_factory=asyncio.Event)
    vacated: asyncio.Event = field(default_factory=asyncio.Event)
    settled: asyncio.Event = field(default_factory=asyncio.Event)  # Given to the game, or vacated.


class Session:
    def __init__(
        self,
        hosts: Hosts,
        lease: wire.Lease,
        sent_at: float,
        timeout: float,
        orphaned: Callable[[Name, int], None],
    ) -> None:
        self.hosts, self.timeout = hosts, timeout
        self._orphaned = orphaned  # Told of a mint that this session failed to undo.
        self.id, self.mint_prefix = lease.session, lease.mint_prefix
        # A cluster whose disks were put back deals out session ids again. Minted ids must differ.
        self.requests = itertools.count(1 + secrets.randbits(52))
        self.slots: dict[Name, Slot] = {}
        self._chores: set[asyncio.Task[None]] = set()
        self._ended = False
        self._standing_end = sent_at
        self._renewal_gap = 0.0
        self.position = 0  # The latest of the cluster's log that it has heard of. It dates claims.
        self._extend(lease, sent_at)

    def valid(self) -> bool:
        return not self._ended and lease_clock() < self._lease_end

    def owns(self, name: Name, slot: Slot) -> bool:
        """Reads the clock, so it is right even straight after a pause."""
        if slot.grant is None or slot.letting_go or slot.grant.epoch <= slot.revoked_epoch:
            return False
        needs_standing = slot.grant.needs_standing or name[0] in self._standing_classes
        return self.valid() and (not needs_standing or lease_clock() < self._standing_end)

    def hold(self, name: Name, epoch: int) -> wire.Hold:
        return wire.Hold(class_name=name[0], id=name[1], session=self.id, epoch=epoch)

    async def call(self, request: wire.Request, name: Name, spent: float = 0) -> wire.Response:
        """`spent` is how much of the timeout has gone before the request could be made."""
        try:
            return await repeat(self.hosts, request, name, self.timeout - spent, self)
        except TenureError as error:
            self._heed(error.last)
            raise

    async def hint(self, request: wire.Request, name: Name) -> wire.Response:
        """A call that only makes a later one faster, and so is not repeated."""
        response = await self.hosts.call(request, name, ATTEMPT_SECONDS)
        self._heed(response.failure)
        return response

    async def keep_alive(self) -> None:
        """Returns when the session has ended. A slow renewal is joined by another."""
        async with asyncio.TaskGroup() as renewals:
            while self.valid():
                due = self._extended_from + self._renewal_gap * random.uniform(0.5, 1)
                await asyncio.sleep(max(due - lease_clock(), random.uniform(0.05, 0.1)))
                self._renewal_gap = 0.1  # Until one succeeds.
                renewal = renewals.create_task(self._renew())
                await asyncio.wait([renewal], timeout=min(ATTEMPT_SECONDS, self._ttl / 4))

    async def _renew(self) -> None:
        """The answer is awaited for as long as it could extend the lease."""
        sent_at = lease_clock()
        renew = wire.Request(renew=wire.SessionRef(session=self.id))
        response = await self.hosts.call(renew, None, self._ttl)
        if response.HasField("lease") and self.valid() and sent_at >= self._extended_from:
            self._renewed(response.lease, sent_at)
        self._heed(response.failure)

    def _heed(self, failure: wire.Failure) -> None:
        self._ended |= failure.code == wire.SESSION_EXPIRED

    async def close(self) -> None:
        """Until the cluster is told, or its lease runs out there, the objects stay owned."""
        self._ended = True
        await self._try(wire.Request(close_session=wire.SessionRef(session=self.id)), None)
        for chore in self._chores:
            chore.cancel()

    def release_if_stray(self, tenancy: wire.Tenancy) -> None:
        """A grant that has no slot was made to an activation that we gave up.

        The game may take an unknown write for the end of its hold, so that one gives way too.
        """
        name = tenancy.class_name, tenancy.id
        if name not in self.slots:
            self.slots[name] = Slot(wire.Grant(epoch=tenancy.epoch), unattended=True)
        slot = self.slots[name]
        if slot.unattended and lease_clock() >= slot.saving_until:
            self.let_go(name, slot)

    def note_wanted(self, tenancy: wire.Tenancy) -> None:
        if slot := self.slots.get((tenancy.class_name, tenancy.id)):
            slot.wanted_epoch = max(slot.wanted_epoch, tenancy.epoch)
            if slot.grant and slot.grant.epoch == tenancy.epoch and not slot.wanted.is_set():
                slot.saving_until = lease_clock() + SAVE_SECONDS
                slot.wanted.set()
        self.release_if_stray(tenancy)

    def let_go(self, name: Name, slot: Slot, undo: wire.Activate | None = None) -> None:
        """Frees the object in the background. `undo` is an activation that may have succeeded."""
        if not slot.letting_go:
            slot.letting_go = True
            self._start_freeing(name, slot, undo)

    async def was_never_granted(self, slot: Slot, seconds: float) -> bool:
        """Waits so long at most for the withdrawal of its activation."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await slot.vacated.wait()
        return slot.ungranted and not slot.revoked_epoch and self.valid()

    async def _free(self, name: Name, slot: Slot, undo: wire.Activate | None) -> None:
        may_be_minted = slot.unclaimed and bool(undo or slot.grant)
        last = wire.Response()
        if undo and not slot.grant:
            last = await self._try(wire.Request(activate=undo), name)
            slot.grant = last.grant if last.HasField("grant") else None
            slot.ungranted = last.failure.code == wire.STALE_EPOCH
        if slot.grant:
            hold = self.hold(name, slot.grant.epoch)
            end = wire.Request(delete=hold) if slot.unclaimed else wire.Request(release=hold)
            last = await self._try(end, name)
        unfinished = last.failure.code in (*PASSING, wire.RULES_UNMET)
        self._vacate(name, slot, orphaned=may_be_minted and (unfinished or not self.valid()))

    def _vacate(self, name: Name, slot: Slot, *, orphaned: bool) -> None:
        if orphaned:
            self._orphaned(name, slot.minted_version)
        del self.slots[name]
        slot.vacated.set()
        slot.settled.set()

    async def _try(self, request: wire.Request, name: Name | None) -> wire.Response:
        """If it fails, the next `wanted` or the end of the lease frees the object."""
        try:
            return await repeat(self.hosts, request, name, self.timeout)
        except TenureError as error:
            self._heed(error.last)
            return wire.Response(failure=error.last)

    def _start_freeing(
        self, name: Name, slot: Slot, undo: wire.Activate | None, restarts: int = RESTARTS
    ) -> None:
        """A shutdown cancels every task, and then waits for the game's, which may wait for this."""

        def ended(task: asyncio.Task[None]) -> None:
            self._chores.discard(task)
            if task.cancelled() and self.valid() and restarts:
                self._start_freeing(name, slot, undo, restarts - 1)
            elif task.cancelled():
                self._vacate(name, slot, orphaned=slot.unclaimed and bool(undo or slot.grant))

        task = asyncio.create_task(self._free(name, slot, undo))
        self._chores.add(task)
        task.add_done_callback(ended)

    def _renewed(self, lease: wire.Lease, sent_at: float) -> None:
        for tenancy in lease.revoked:
            if slot := self.slots.get((tenancy.class_name, tenancy.id)):
                slot.revoked_epoch = max(slot.revoked_epoch, tenancy.epoch)
        # Before the lease is extended, so that what was lost stays lost.
        for name, held in self.slots.items():
            if held.grant and not self.owns(name, held):
                self.let_go(name, held)
        self._extend(lease, sent_at)
        for tenancy in lease.wanted:
            self.note_wanted(tenancy)
        for tenancy in lease.doubted:
            self.release_if_stray(tenancy)

    def _extend(self, lease: wire.Lease, sent_at: float) -> None:
        self._ttl, standing = lease.ttl_ms / 1000, lease.standing_ms / 1000
        self._extended_from: float = sent_at
        self._lease_end = sent_at + self._ttl
        self._standing_end = max(self._standing_end, sent_at + standing)
        self.position = max(self.position, lease.position)
        self._standing_classes = set(lease.standing_classes)
        self._renewal_gap = max(self._ttl / 5, min(self._ttl, standing)) / 4
