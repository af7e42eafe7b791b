"""`config abandon` and `config give-up` are the only ways to lose data, and they say so."""

from ..record import Call, Record
from .tally import Tally, grouped


def judge(record: Record, tally: Tally) -> None:
    calls = sorted(record.calls, key=lambda call: call.end)
    grants = grouped((c for c in calls if c.op == "activate" and c.ok), lambda call: call.key)
    for call in calls:
        if call.outcome == "LOST":
            before = [grant for grant in grants[call.key] if grant.end < call.start]
            lost = before and forfeited(record, max(before, key=lambda g: g.epoch), call)
            tally.check("LOST_ONLY_IF_ABANDONED", lost, *before[-1:], call)
    for abandonment in record.abandonments:
        old = {
            (grant.key, grant.epoch)
            for same in grants.values()
            for grant in same
            if abandonment.covers(grant)
        }
        for call in calls:
            if (call.key, call.epoch) in old and call.op in ("write", "read"):
                late = call.ok and call.start > abandonment.end
                tally.check("ABANDONED_SERVES_NOTHING", not late, abandonment, call)


def forfeited(record: Record, grant: Call, later: Call) -> bool:
    """Whether the only copies of what was granted had been given up by the later call's end."""
    return grant.key.startswith("inventory/") and any(
        abandonment.covers(grant) and abandonment.start < later.end
        for abandonment in record.abandonments
    )
