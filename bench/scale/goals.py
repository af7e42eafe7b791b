"""Holds a run against the goals in docs/scale.md: those of one region, or those of a group."""

import math
import statistics
from collections import Counter
from collections.abc import Sequence

from scale import repair
from scale.phases import figure
from scale.plan import THRESHOLD_MIB, Event
from scale.results import Phase, Results

P99 = "localP99Next5sMs"
FAILOVER_SECONDS = 15
MIXED_SECONDS = 23
REFUSED_MS = 60_000


def show(results: Results) -> None:
    """The steady phase is the first with sick hosts, or else the first of all."""
    sick = (p for p in results.phases if any(event.kind == "sicken" for event in p.events))
    steady = next(sick, results.phases[0])
    alone = len(results.clusters) == 1
    _steady(results, steady, alone)
    for phase in results.phases:
        for event in phase.events:
            if event.kind in ("add", "retire"):
                _change(results, phase, event, steady)
            elif event.loses_racks():
                _loss(results, phase, event, alone)
            elif event.kind == "rate" and int(event.what) >= 2 * results.run["rate"]:
                _launch(results, phase, steady)
    free = [row["freeMiB"] for m in results.servers() for row in results.traces[m]["seconds"]]
    print("Throughout")
    row("least free disk, MiB", min(free, default=math.nan), least=THRESHOLD_MIB)


def row(name: str, value: float, most: float | None = None, least: float | None = None) -> None:
    """Not a number is for what was not measured, and infinity for what never happened."""
    verdict = ""
    if most is not None:
        verdict = f"at most {figure(most)}: {'met' if value <= most else 'MISSED'}"
    elif least is not None:
        verdict = f"at least {figure(least)}: {'met' if value >= least else 'MISSED'}"
    shown = (
        "unknown" if math.isnan(value) else "not in play" if math.isinf(value) else figure(value)
    )
    print(f"  {name:60}{shown:>11}  {verdict}")


def _steady(results: Results, phase: Phase, alone: bool) -> None:
    def each(key: str) -> list[float]:
        return results.values(key, phase.span, phase.stayed)

    print(f"{phase.second} s: {phase.label()}")
    row("activations a second", _median(results.values("served", phase.span, results.clusters)))
    row("local p99 of the median 5 s, ms", _median(each(P99)), 100 if alone else 150)
    row("  of the worst 5 s", _most(each(P99)))
    row("local median, ms", _median(each("localP50Ms")), 30 if alone else None)
    row("protected p99 of the median 5 s, ms", _median(each("protectedP99Next5sMs")))
    row("p99 of all free activations in the median 5 s", _median(each("freeP99Next5sMs")))
    row("refused, %", _refused(results, phase), 0.01)
    shards = results.shards(phase.span, phase.stayed)
    for key, name in (("short", "short of a complete copy"), ("astray", "that do not conform")):
        shares = [100 * told[key] / told["shards"] for told in shards]
        row(f"shards {name}, mean %", statistics.mean(shares or [math.nan]), 1)
        row("  at worst", _most(shares))
    row("shards with one copy, at worst", _most([told["lone"] for told in shards]), 0)
    row("verdicts that set a host aside", results.verdicts(phase.span)["set aside"])
    ratio = _median(each("writeP50Ms")) / (_median(each("localP50Ms")) or math.nan)
    row("median write over median activation", ratio)
    row(
        "the machines' CPU for an activation, ms",
        results.cpu_ms(phase.span),
        4,
    )
    row("  of which a hypervisor gave to others", results.cpu_ms(phase.span, "stolen"))
    row("the generator's lag: p99 of the median second, ms", _median(each("lagP99Ms")))


def _change(results: Results, phase: Phase, event: Event, steady: Phase) -> None:
    seen = results.run["events"][results.events.index(event)]
    print(f"{phase.second} s: {phase.label()}", *seen.get("refusals", [])[-1:])
    row("times that it was refused", len(seen.get("refusals", [])), 0)
    row("the operator was answered, s", seen["answeredS"])
    version = str(seen["version"])
    apart = results.apart(event)
    had = {log["id"]: log["had"][version] for log in results.logs if version in log["had"]}
    first = min(had.values(), default=math.nan)
    reached = [at for host, at in had.items() if host.partition("/")[0] not in apart]
    row(f"from the first host to all {len(reached)} in reach, s", _most(reached) - first, 1)
    row("  to half of them", _median(reached) - first)
    row("  to 99%", sorted(reached or [math.nan])[len(reached) * 99 // 100] - first)
    mixed = "cut" in apart.values()
    if mixed:
        row("views were mixed for, s", _most(list(had.values())) - first, least=MIXED_SECONDS)
    usual = _usual(results, steady, phase)
    worst = _most(results.values(P99, phase.span, phase.stayed))
    row("worst 5 s of the clusters that stayed, ms", worst)
    row("  over the steady p99", worst / usual, None if mixed else 1.5)
    row("refused there, %", _refused(results, phase))
    repeats = _calls(results, phase) / _calls(results, steady)
    row("calls for an activation, over steady", repeats, None if mixed else 1.2)
    done = (second for second, left in seen.get("unfinished", []) if left == 0)
    row("the group has nothing left to hand over but the stranded, s", next(done, math.inf))
    for off in results.run["events"]:
        if event.kind == "retire" and (off["kind"], off["what"]) == ("off", event.what):
            row("safe to switch off, s", off["safeSAfterRetiring"] or math.inf, 90)


def _refused(results: Results, phase: Phase) -> float:
    granted, refused = (
        sum(results.values(key, phase.span, phase.stayed)) for key in ("granted", "refused")
    )
    return 100 * refused / max(1, granted + refused)


def _usual(results: Results, steady: Phase, phase: Phase) -> float:
    """A steady phase that refused calls is no measure: nothing could be worse."""
    p99 = _median(results.values(P99, steady.span, phase.stayed))
    return p99 if 0 < p99 < REFUSED_MS else math.nan


def _calls(results: Results, phase: Phase) -> float:
    calls = sum(results.growth(phase, "counts").values(), Counter[str]())["calls"]
    due = sum(sum(results.values(k, phase.span, results.clusters)) for k in ("granted", "refused"))
    return calls / due if calls and due else math.nan


def _loss(results: Results, phase: Phase, event: Event, alone: bool) -> None:
    print(f"{phase.second} s: {phase.label()}")
    struck = tuple(sorted({rack.partition("/")[0] for rack in event.what.split(",")}))
    start = phase.span.start
    # The calls that it caught were due just before it.
    span = range(start - 1, start + FAILOVER_SECONDS)
    worst, activation, write = (
        _most(results.values(key, span, struck)) for key in (P99, "localMaxMs", "writeMaxMs")
    )
    row("worst 5 s of those clusters, ms", worst, 500 if alone else None)
    row("longest local activation, ms", activation)
    row("longest write, ms", write, 1000)
    shards = results.shards(range(start, results.phases[-1].span.stop), struck)
    repairs = repair.after(results, event)
    row("shards short of a copy, at worst", sum(each.peak() for each in repairs))
    row("shards with one copy, at worst", _most([told["lone"] for told in shards]))
    for name, share in (("90% of those that it left short are whole, s", 0.9), ("  all", 1)):
        row(name, repair.longest([each.mended(share) for each in repairs]))
    row("every shard is whole again, s", repair.longest([each.until(0) for each in repairs]), 60)


def _launch(results: Results, phase: Phase, steady: Phase) -> None:
    print(f"{phase.second} s: {phase.label()}")
    served = results.values("served", phase.span, results.clusters)
    row("served a second", sum(served) / len(phase.span), least=results.run["rate"])
    row("  in the worst second", min(served, default=math.nan))
    lag = results.values("lagP99Ms", phase.span, results.clusters)
    row("the generator's lag: p99 of the worst second, ms", _most(lag), 1000)
    row("local p99 of the median 5 s, ms", _median(results.values(P99, phase.span, phase.stayed)))
    for after in results.phases[phase.number + 1 :][:1]:
        both = range(phase.span.start, after.span.stop)
        row("holds lost", sum(results.values("lost", both, results.clusters)), 0)
        usual = _usual(results, steady, phase)
        p99s = results.values(P99, after.span, phase.stayed)
        normal = (second for second, p99 in enumerate(p99s) if p99 <= 1.5 * usual)
        row("the p99 is within 1.5 times steady again, s", next(normal, math.inf), 5)


def _median(values: Sequence[float]) -> float:
    return statistics.median(values or [math.nan])


def _most(values: Sequence[float]) -> float:
    return max(values, default=math.nan)
