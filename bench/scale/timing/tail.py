"""Sets the last tenth to finish a job beside the median of the rest."""

import math
from collections import Counter

from scale.results import Results
from scale.timing.fleet import Fleet, median
from scale.timing.jobs import Job
from scale.timing.table import Line

FAULTS = ("freeze", "cut", "stall", "starve", "sicken", "fill")
NAMED = 4


def of(results: Results, fleet: Fleet, job: Job) -> Line:
    order = sorted((who for who in job.ends if fleet.of([who])), key=lambda who: -job.ends[who])
    count = math.ceil(len(order) / 10)
    # The same time for all, since a machine that has finished is stolen from less.
    end = job.bulk()[1]
    figures = {who: _figures(fleet, job, who, end) for who in order}
    line: dict[str, object] = {"the last": ", ".join(order[: min(count, NAMED)])}
    for name in next(iter(figures.values()), {}):
        line[name] = tuple(
            median(figures[who][name] for who in some) for some in (order[:count], order[count:])
        )
    faults = _faults(results, job)
    struck = tuple(sum(who in faults for who in some) for some in (order[:count], order[count:]))
    places = Counter(_place(results, who) for who in order[:count]).most_common(NAMED)
    return line | {
        "work is": job.unit if job.work else "",
        "with a fault": f"{struck[0]} of {count}; {struck[1]} of {len(order) - count}",
        "their clusters": ", ".join(f"{place} {n}" for place, n in places),
    }


def _figures(fleet: Fleet, job: Job, who: str, end: float) -> dict[str, float]:
    [machine] = fleet.of([who])
    totals, ticks = fleet.totals[machine], fleet.ticks(machine, job.start, end)
    return {
        "took, s": job.ends[who],
        "stolen, %": 100 * totals.growth("cpu/stolen", job.start, end) / ticks,
        "idle, %": 100 * totals.growth("cpu/idle", job.start, end) / ticks,
        "the fixed loop, ms": median(totals.readings("loopMicros", job.start, end)) / 1000,
        "a sync, ms": median(fleet.syncs[machine].readings("syncMicros", job.start, end)) / 1000,
        "work": job.work.get(who, math.nan),
    }


def _faults(results: Results, job: Job) -> set[str]:
    """The hosts that were dealt one, and those that their judge acted against meanwhile."""
    first, last = (at - results.run["from"] for at in (job.start, job.start + job.by(1)))
    struck = set()
    for event in (e for e in results.events if e.kind in FAULTS and e.second <= last):
        cures = (e.second for e in results.events if e > event and e[1:] == ("heal", event.what))
        if min(cures, default=results.run["seconds"]) > first:
            struck |= {
                f"{h['cluster']}/{h['name']}" for h in results.plan["hosts"] if event.names(h)
            }
    for log in results.last_logs:
        struck |= {
            f"{log['id'].partition('/')[0]}/{who.rpartition('/')[2]}"
            for at, kind, who in log["verdicts"]
            if kind != "elected" and job.start <= at <= job.start + job.by(1)
        }
    return struck


def _place(results: Results, who: str) -> str:
    if trace := results.traces.get(who):
        driven = results.plan["drivers"].get(trace["machine"])
        who = driven[1].replace(",", "+") if driven else next(iter(trace["hosts"]), who)
    return who.partition("/")[0]
