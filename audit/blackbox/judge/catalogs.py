"""What docs/data.md promises of import and export."""

import math
from collections import Counter
from dataclasses import replace

from ..record import UNKNOWN, Call, Export, Line, Record
from .tally import Tally, grouped

SHOWING = ("import", "activate", "write", "read")


def judge(record: Record, tally: Tally) -> None:
    objects = grouped((call for call in record.calls if "/" in call.key), lambda call: call.key)
    for imported in (call for call in record.calls if call.op == "import" and call.ok):
        calls = objects[imported.key]
        for claim in (c for c in calls if c.op == "activate" and c.start > imported.end):
            there = claim.outcome != "NOT_FOUND" or _may_be_deleted(calls, imported, claim.end)
            tally.check("IMPORTED_IS_THERE", there, imported, claim)
    unanswered = [call for call in record.calls if call.first_state and call.outcome == UNKNOWN]
    for export in record.exports:
        times = Counter(line.key for line in export.lines)
        for line in export.lines:
            tally.check("EXPORTED_ONCE", times[line.key] == 1, export, line)
            calls = objects[line.key] or _minted_unbeknown(line, unanswered)
            _judge_line(export, line, calls, tally)
        for key, calls in objects.items():
            floor = _floor(calls, export) if key.startswith(f"{export.kind}/") else None
            if floor and not _may_be_deleted(calls, floor, export.end):
                tally.check("EXPORT_OMITS_NOTHING", times[key], export, floor)


def _minted_unbeknown(line: Line, mints: list[Call]) -> list[Call]:
    """A mint whose answer was lost has no id in the record. It counts as an unknown write."""
    return [
        replace(mint, op="write", version=1, state=mint.first_state)
        for mint in mints
        if line.key.startswith(f"{mint.key}/~") and line.key.endswith(f"-{mint.request}")
    ]


def _judge_line(export: Export, line: Line, calls: list[Call], tally: Tally) -> None:
    floor = _floor(calls, export)
    written = any(
        (call.version, call.state) == (line.version, line.state)
        and call.start < export.end
        and (not floor or _place(call) >= _place(floor))
        for call in calls
        if call.op in SHOWING and (call.possible if call.op in ("import", "write") else call.ok)
    )
    # The answer to the claim that created it may have been lost.
    created = (line.version, line.state) == (0, "") and (
        not floor or _may_be_deleted(calls, floor, export.end)
    )
    tally.check("EXPORT_IS_GENUINE_AND_NEW", written or created, export, line, floor)


def _floor(calls: list[Call], export: Export) -> Call | None:
    """The latest that was known of an object when the export began."""
    known = (c for c in calls if c.ok and c.op in (*SHOWING, "delete") and c.end < export.start)
    return max(known, key=_place, default=None)


def _place(call: Call) -> tuple[int, float]:
    return call.epoch, math.inf if call.op == "delete" else call.version


def _may_be_deleted(calls: list[Call], since: Call, by: float) -> bool:
    deletes = (call for call in calls if call.op == "delete" and call.possible)
    return any(delete.epoch >= since.epoch and delete.start < by for delete in deletes)
