"""Finds the parts of a run that come to an end, and when each machine or host had done its part."""

import math
from collections.abc import Iterator
from typing import Any, NamedTuple

from scale import repair
from scale.plan import Event, heir
from scale.results import Results, gather
from scale.timing.fleet import Fleet

# A count that only trickles on is taken to have ended.
NEARLY_ALL = 0.99
# Ordinary writes make a host's records grow too.
NEARLY_REFILLED = 0.95


class Job(NamedTuple):
    name: str
    start: float
    length: float
    who: str
    ends: dict[str, float]  # In seconds from the start.
    work: dict[str, float]
    unit: str = ""

    def by(self, share: float) -> float:
        """When that share of them had finished."""
        ends = sorted(self.ends.values())
        return ends[math.ceil(share * len(ends)) - 1] if ends else math.nan

    def bulk(self) -> tuple[float, float]:
        """Up to the 90%."""
        return self.start, self.start + self.by(0.9)


def find(results: Results, fleet: Fleet) -> list[Job]:
    jobs = [_step(results, "start", "up", fleet.servers, "servers")]
    jobs.append(_step(results, "import", "preload", fleet.drivers, "generators"))
    for event, seen in zip(results.events, results.run["events"], strict=True):
        if seen.get("version"):
            jobs += [_spread(results, event, str(seen["version"]))]
            jobs += _handover(results, fleet, event, seen)
        elif event.loses_racks():
            jobs.append(_repair(results, event))
    jobs.append(_step(results, "read-back", "read-back", fleet.drivers, "generators"))
    return [job for job in jobs if not math.isnan(job.start)]


def _step(results: Results, name: str, step: str, machines: list[str], who: str) -> Job:
    steps = {m: each for m, each in gather(results.out, f"{step}.step").items() if m in machines}
    start = min((each["from"] for each in steps.values()), default=math.nan)
    ends = {m: math.inf if each["status"] else each["to"] - start for m, each in steps.items()}
    work = {m: each["objects"] / 1000 for m, each in steps.items() if each["objects"]}
    return Job(name, start, max(ends.values(), default=math.nan), who, ends, work, "k objects")


def _spread(results: Results, event: Event, version: str) -> Job:
    """From the operator's request, so with the time that the change took to decide."""
    start, apart = results.run["from"] + event.second, results.apart(event)
    ends = {
        log["id"]: log["had"][version] - start
        for log in results.logs
        if version in log["had"] and log["id"].partition("/")[0] not in apart
    }
    name = f"{event.kind} {event.what}: spread"
    return Job(name, start, max(ends.values(), default=math.nan), "hosts in reach", ends, {})


def _handover(results: Results, fleet: Fleet, event: Event, seen: Any) -> Iterator[Job]:
    """Counts do not name their change, so the directory's end where the next change begins."""
    start, name = results.run["from"] + event.second, f"{event.kind} {event.what}"
    length = _handover_seconds(results, event, seen)
    changes = [each for each in results.events if each.kind in ("add", "retire")]
    gone = [each.what for each in changes if each.kind == "retire" and each <= event]
    until_next = min((e.second - event.second for e in changes if e > event), default=math.inf)
    shipping = {
        host: length if host.startswith(f"{event.what}/") else min(length, until_next)
        for host in fleet.machine_of
    }
    parts = [("directory", "directory_entry_shipped", "hosts that shipped", shipping)]
    if event.kind == "retire":
        to = heir(event.what, list(results.clusters), gone)
        heirs = {host: length for host in fleet.machine_of if host.startswith(f"{to}/")}
        parts.append(("records", "handover_inherited", f"hosts of {to}", heirs))
    for part, counter, who, limits in parts:
        ends, work = {}, {}
        for host, limit in limits.items():
            counts, key = fleet.counters[fleet.machine_of[host]], f"{host}/{counter}"
            if total := counts.growth(key, start, start + limit):
                ends[host] = min(limit, counts.reaches(key, start, NEARLY_ALL * total) - start)
                work[host] = total / 1000
        yield Job(f"{name}: {part}", start, length, who, ends, work, "k handed over")


def _handover_seconds(results: Results, event: Event, seen: Any) -> float:
    """Until it was safe or off, or else until nothing in the group was left to hand over."""
    start = results.run["from"] + event.second
    for off in results.run["events"]:
        if (off["kind"], off["what"]) == ("off", event.what) and off["safeSAfterRetiring"]:
            return float(off["safeSAfterRetiring"])
    polled = [second for second, left in seen.get("unfinished", []) if left == 0]
    logged = [at - start for log in results.last_logs for at in log["handedOver"]]
    after = [each for each in logged if each > seen["answeredS"]]
    seen_off = (each.get(event.what) for each in gather(results.out, "read-back.off").values())
    after += [at - start for at in seen_off if at]
    return float(min(after + (polled if event.kind == "add" else []), default=math.inf))


def _repair(results: Results, event: Event) -> Job:
    start, repairs = results.run["from"] + event.second, repair.after(results, event)
    mended = {each.cluster: each.mended(1) for each in repairs}
    ends, work = {}, {}
    for trace in results.traces.values():
        for host, rows in trace["refills"].items():
            limit = mended.get(host.partition("/")[0], math.nan)
            late = next((at for at, _, _ in rows if at - start >= limit), math.inf)
            sizes = [(at - start, mib) for at, _, mib in rows if at <= late]
            if sizes and (gained := sizes[-1][1] - sizes[0][1]) > 0:
                full = sizes[0][1] + NEARLY_REFILLED * gained
                ends[host] = float(min(next(at for at, mib in sizes if mib >= full), limit))
                work[host] = float(gained)
    length = repair.longest(list(mended.values()))
    return Job("repair", start, length, "hosts that copied", ends, work, "MiB copied")
