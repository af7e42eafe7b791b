"""Promise 6 and the rolling restart, from the residents' calls."""

from dataclasses import replace
from itertools import pairwise
from statistics import median

from ..record import Call, Record, Steady
from .leases import lease_end
from .tally import Tally, grouped

# In these spans the resident's own cluster is at fault. It only has to keep its objects.
MAY_STALL = {"restarts": "RESTART_EVICTS_NOBODY", "starved": "STARVING_EVICTS_NOBODY"}
LONGEST_STALL = 5.0
# The machine is shared with the hosts, so "full speed" is judged loosely.
SLOWDOWN, SLACK = 2, 0.010


def judge(record: Record, tally: Tally) -> None:
    servers = grouped(sorted(record.calls, key=lambda c: c.end), lambda c: c.session.split("#")[0])
    calm = [
        wait
        for span in record.steady
        if span.during == "calm"
        for wait in _waits(_within(span, servers[span.resident]))
    ]
    for span in record.steady:
        calls = _within(span, servers[span.resident])
        rule = MAY_STALL.get(span.during, "NO_EVICTION")
        _judge_eviction(rule, span, servers[span.resident], tally)
        if span.during in MAY_STALL:
            continue
        writes = grouped((c for c in calls if c.op == "write"), lambda call: call.key)
        tally.check("WORK_GOES_ON", writes, span, "has no write")
        for key, attempts in writes.items():
            times = [span.start, *(call.end for call in attempts if call.ok), span.end]
            stall, since = max((later - earlier, earlier) for earlier, later in pairwise(times))
            evidence = f"{key} was not saved for {stall:.1f} s from {since:.1f}"
            tally.check("WORK_GOES_ON", stall <= LONGEST_STALL, span, evidence)
        if span.during == "outage" and calm and (waits := _waits(calls)):
            usual, seen = median(calm), median(waits)
            evidence = f"the median call took {seen * 1000:.1f} ms, against {usual * 1000:.1f}"
            tally.check("AT_FULL_SPEED", seen <= SLOWDOWN * usual + SLACK, span, evidence)
            for call in filter(_local, calls):
                tally.check("LOCAL_WORK_NEVER_FAILS", call.ok, call)


def _judge_eviction(rule: str, span: Steady, calls: list[Call], tally: Tally) -> None:
    kept = [call for call in calls if call.key.endswith(f"/{span.resident}")]
    for call in _within(span, kept):
        tally.check(rule, call.outcome not in ("STALE_EPOCH", "SESSION_EXPIRED"), span, call)
    grants = {c.key: c for c in kept if c.op == "activate" and c.ok and c.end < span.start}
    for grant in grants.values():
        session = [call for call in calls if call.session == grant.session and not call.key]
        # A lapse before the span is not this span's fault.
        end = lease_end(replace(grant, end=span.start), session)
        tally.check(rule, end >= span.end, span, grant, f"was held only to {end:.1f}")


def _within(span: Steady, calls: list[Call]) -> list[Call]:
    return [call for call in calls if span.start <= call.start and call.end <= span.end]


def _local(call: Call) -> bool:
    return call.key.startswith("inventory/")


def _waits(calls: list[Call]) -> list[float]:
    return [call.end - call.start for call in calls if _local(call)]
