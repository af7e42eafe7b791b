"""Promises 2, 3 and 5. Epochs order an object's owners, and versions each owner's writes."""

from itertools import pairwise

from ..record import UNKNOWN, Call, Record
from . import losses
from .tally import Tally, grouped

EMPTY = (0, "")


def judge(record: Record, tally: Tally) -> None:
    for calls in grouped((c for c in record.calls if "/" in c.key), lambda c: c.key).values():
        calls.sort(key=lambda call: call.end)
        grants = [call for call in calls if call.op == "activate" and call.ok]
        by_epoch = grouped(calls, lambda call: call.epoch)
        reigns = [Reign(by_epoch[epoch]) for epoch in sorted({grant.epoch for grant in grants})]
        for reign in reigns:
            reign.judge(tally)
        if reigns:
            _judge_beginning(reigns[0].grant, calls, tally)
        for earlier, later in pairwise(reigns):
            if losses.forfeited(record, earlier.grant, later.grant):
                fresh = later.grant.accept_loss and _shown(later.grant) == EMPTY
                tally.check("RESTARTS_ONLY_BY_CONSENT", fresh, earlier.grant, later.grant)
            else:
                _judge_succession(earlier, later.grant, tally)
        _judge_real_time(calls, grants, tally)


class Reign:
    """All the calls under one epoch, in the order that they ended."""

    def __init__(self, calls: list[Call]) -> None:
        self.grant = next(call for call in calls if call.op == "activate" and call.ok)
        self.done = [call for call in calls if call.ok]
        self.showing = [call for call in self.done if call.op in ("activate", "write", "read")]
        self.writes = [call for call in calls if call.op == "write" and call.possible]
        self.deletes = [call for call in calls if call.op == "delete" and call.possible]
        self.newest = max(self.showing, key=lambda call: call.version)

    def judge(self, tally: Tally) -> None:
        for call in self.done:
            tally.check("ONE_OWNER_PER_EPOCH", call.session == self.grant.session, self.grant, call)
        sent = grouped(self.writes, _shown)
        versions = {self.grant.version} | {write.version for write in self.writes}
        first: dict[int, Call] = {}
        known: list[Call] = []  # Each call that showed a later version than any before it.
        for call in self.showing:
            same = first.setdefault(call.version, call)
            if call.op == "write":
                follows = call.version > self.grant.version and call.version - 1 in versions
                tally.check("ONE_STATE_PER_VERSION", follows, "skips a version:", call)
            else:
                written = any(write.start < call.end for write in sent[_shown(call)])
                tally.check(
                    "ONLY_WRITES_APPEAR", written or _shown(call) == _shown(self.grant), call
                )
                floor = next((seen for seen in reversed(known) if seen.end < call.start), call)
                tally.check("READ_SEES_EVERYTHING", call.version >= floor.version, floor, call)
            tally.check("ONE_STATE_PER_VERSION", same.state == call.state, same, call)
            if not known or call.version > known[-1].version:
                known.append(call)
        for joint in (write for write in self.writes if write.releases):
            reads = [c for c in self.done if c.op == "read" and _shown(c) == _shown(joint)]
            tally.check("BOTH_OR_NEITHER", not reads, joint, *reads[:1])

    def legacies(self) -> set[tuple[int, str]]:
        """What the object may have held when this epoch ended, if it was not deleted."""
        unsettled = (write for write in self.writes if write.version > self.newest.version)
        return {_shown(self.newest), *map(_shown, unsettled)}


def _judge_beginning(first: Call, calls: list[Call], tally: Tally) -> None:
    imports = [c for c in calls if c.op == "import" and c.possible and c.start < first.end]
    loaded = any(call.ok and call.end < first.start for call in imports)
    origins = [*map(_shown, imports), *([] if loaded else [EMPTY])]
    if first.first_state:
        tally.check("MINTED_WITH_ITS_STATE", _shown(first) == (1, first.first_state), first)
        return
    if not imports and any(c.op == "prefetch" and c.create and c.start < first.end for c in calls):
        creators = [c for c in calls if c.op == "activate" and c.create and c.start < first.end]
        told = creators and (first.created or creators != [first])
        tally.check("PREFETCH_CREATES_NOTHING", told, "first grant", first)
    tally.check("ONLY_WRITES_APPEAR", _shown(first) in origins, "first grant", first, *imports)


def _judge_succession(earlier: Reign, grant: Call, tally: Tally) -> None:
    shown = _shown(grant)
    deleted = next((delete for delete in earlier.deletes if delete.ok), None)
    if deleted:
        minted = "/~" in grant.key
        tally.check("DELETED_STAYS_DELETED", shown == EMPTY and not minted, deleted, grant)
    elif not (earlier.deletes and shown == EMPTY):
        newest = earlier.newest
        tally.check("NEVER_EMPTY_OR_OLDER", grant.version >= newest.version, newest, grant)
        tally.check("GRANT_SEES_EVERYTHING", shown in earlier.legacies(), newest, grant)


def _judge_real_time(calls: list[Call], grants: list[Call], tally: Tally) -> None:
    """Holds each call to what had been answered before it was sent."""
    deletes = [call for call in calls if call.op == "delete" and call.possible]
    claims = grouped((c for c in calls if c.op == "activate" and c.possible), lambda c: c.session)
    endings = grouped((c for c in calls if c.lets_go and c.ok), lambda c: c.epoch)
    answered = iter(grants)
    upcoming = next(answered, None)
    latest: Call | None = None
    for call in sorted(calls, key=lambda call: call.start):
        while upcoming and upcoming.end < call.start:
            if not latest or upcoming.epoch > latest.epoch:
                latest = upcoming
            upcoming = next(answered, None)
        if call.outcome == "OWNED" and call.owner and "/~" not in call.key:
            granted = any(claim.start < call.end for claim in claims[call.owner])
            tally.check("REFUSAL_GRANTS_NOTHING", granted, call.owner, "was never granted", call)
        if not latest:
            continue
        if call.op == "activate" and call.ok:
            repeat = (call.session, call.request) == (latest.session, latest.request)
            if repeat and not _contested(latest, call, calls):
                tally.check("REPEAT_IS_THE_SAME_GRANT", call.epoch == latest.epoch, latest, call)
                ended = [e for e in endings[call.epoch] if e.end < call.start]
                tally.check("ENDED_GRANT_STAYS_ENDED", not ended, *ended[:1], call)
            else:
                tally.check("EPOCHS_RISE", call.epoch > latest.epoch, latest, call)
        if call.op in ("write", "read", "delete"):
            passed = [latest] if call.epoch < latest.epoch else []
            ended = [e for e in endings[call.epoch] if e.end < call.start] + passed
            if ended and not (
                _repeats_a_delete(call, deletes, ended[0])
                or (_repeats(call, ended[0]) and not passed)
            ):
                tally.check("STALE_EPOCH_REJECTED", not call.ok, ended[0], call)
        if not call.ok:
            gone = any(d.epoch >= latest.epoch and d.start < call.end for d in deletes)
            tally.check("NEVER_NOT_FOUND", call.outcome != "NOT_FOUND" or gone, latest, call)


def _contested(grant: Call, repeat: Call, calls: list[Call]) -> bool:
    """Whether a rival may have been granted between. A new primary may grant a late repeat."""
    rivals = (c for c in calls if c.op == "activate" and c.session != grant.session)
    return repeat.epoch > grant.epoch + 1 and any(
        grant.epoch < rival.epoch < repeat.epoch
        if rival.ok
        else rival.outcome == UNKNOWN and rival.start < repeat.end
        for rival in rivals
    )


def _repeats_a_delete(call: Call, deletes: list[Call], ending: Call) -> bool:
    """A delete that was made in time may be answered the same for ever."""
    in_time = (d for d in deletes if d.epoch == call.epoch and d.start < ending.end)
    return call.op == "delete" and any(in_time)


def _repeats(call: Call, ending: Call) -> bool:
    """A write that let go may be answered the same, until the object is granted again."""
    return call.releases and ending.releases and _shown(call) == _shown(ending)


def _shown(call: Call) -> tuple[int, str]:
    return call.version, call.state
