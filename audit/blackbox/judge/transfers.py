"""An atomic write is saved whole or not at all, and a letter or post arrives exactly once."""

from collections import Counter
from collections.abc import Callable, Iterable

from ..record import Call, Letter, Record, Restoration
from .fates import Fates
from .tally import Tally, grouped


def judge(record: Record, tally: Tally) -> None:
    fates = Fates(record)
    for write in (write for write in fates.writes if write.atomic and fates.saved(write.state)):
        tally.check("ALL_OR_NONE", not any(map(fates.undone, write.atomic)), write, write.atomic)
    _judge_arrivals(record, fates, tally)
    posts = (call for call in record.calls if call.op == "post" and call.ok)
    for same in grouped(posts, lambda post: post.sends).values():
        tally.check("POST_IS_TAKEN_ONCE", sum(not post.repeat for post in same) <= 1, *same)
    for body, copies in count(record).items():
        tally.check("EACH_LETTER_ONCE", copies == 1, body, "is there", copies, "times")
    for restoration in (each for each in record.restorations if each.inboxes):
        _judge_restoration(restoration, fates, tally)


def count(record: Record) -> dict[str, int]:
    """How often each letter that surely left was consumed, or lay in an inbox when last read."""
    fates = Fates(record)
    done = [call for call in record.calls if call.ok]
    last = {c.key: c for c in sorted(done, key=lambda c: c.start) if c.op == "inbox"}
    saved = [write for write in fates.writes if fates.saved(write.state)]
    copies = _copies(saved, last.values())
    left = [*saved, *(call for call in done if call.op == "post")]
    return {letter.body: copies[letter.body] for call in left for letter in call.sends}


def may_be_closed(record: Record, key: str, start: float, end: float) -> bool:
    kind = key.split("/", maxsplit=1)[0]  # An atomic write's call names none.
    return any(kind in ("", c.kind) and c.start < end and start < c.end for c in record.closings)


def _copies(saved: list[Call], inboxes: Iterable[Call]) -> Counter[str]:
    consumed = Counter(letter.body for write in saved for letter in write.consumes)
    return consumed + Counter(letter.body for call in inboxes for letter in call.inbox)


def _judge_arrivals(record: Record, fates: Fates, tally: Tally) -> None:
    sendings = _by_body(record.calls, lambda call: call.sends)
    consumings = _by_body(record.calls, lambda call: call.consumes)
    done = grouped((call for call in record.calls if call.ok), lambda call: call.key)
    for body, sightings in _by_body(record.calls, lambda call: call.inbox).items():
        places = {(call.key, letter.id) for call, letter in sightings}
        tally.check("LETTER_IS_IN_ONE_PLACE", len(places) == 1, body, places)
        for seen, found in sightings:
            origins = [
                call
                for call, sent in sendings[body]
                if call.possible and _leads_to(call, sent, seen, found)
                if call.op == "post" or not fates.undone(call.state)
            ]
            tally.check("LETTER_WAS_SENT", origins, seen, found)
            gone = [call for call, _ in consumings[body] if call.ok and call.end < seen.start]
            tally.check("CONSUMED_LETTER_IS_GONE", not gone, *gone[:1], seen, found)
            if found.returned and origins:
                existed = any(call.end < origins[0].start for call in done[found.other])
                closed = may_be_closed(record, found.other, origins[0].start, seen.end)
                tally.check("RETURNS_ONLY_FOR_CAUSE", closed or not existed, origins[0], found)


def _leads_to(origin: Call, sent: Letter, seen: Call, found: Letter) -> bool:
    sender = "" if origin.op == "post" else origin.key
    ends = (seen.key, found.other) if found.returned else (found.other, seen.key)
    return ends == (sender, sent.other) and origin.start < seen.end


def _by_body(
    calls: list[Call], letters: Callable[[Call], tuple[Letter, ...]]
) -> dict[str, list[tuple[Call, Letter]]]:
    pairs = ((call, letter) for call in calls for letter in letters(call))
    return grouped(pairs, lambda pair: pair[1].body)


def _judge_restoration(restoration: Restoration, fates: Fates, tally: Tally) -> None:
    newest = {w.key: w for grant in restoration.grants for w in fates.attempts[grant.state]}
    inside = {
        write.state: write
        for write in fates.writes
        if fates.saved(write.state) and write.key in newest
        if write.version <= newest[write.key].version
    }
    copies = _copies(list(inside.values()), restoration.inboxes)
    for write in fates.writes:
        has = write.state in inside
        if write.atomic and has:
            whole = inside.keys() >= set(write.atomic)
            tally.check("RESTORED_ALL_OR_NONE", whole, restoration, write, write.atomic)
        for letter in write.sends:
            found = copies[letter.body]
            tally.check("RESTORED_LETTER_ONCE", found == has, restoration, write, letter, found)
