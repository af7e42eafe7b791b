"""How long single calls took in a phase, and what they waited for."""

import math
from collections import Counter
from typing import Any

from scale import histograms
from scale.results import Phase, Results
from scale.timing.fleet import median
from scale.timing.table import Line

KINDS = {
    "local": ("local",),
    "all activations": ("local", "withStandby", "otherFree", "contended"),
    "write": ("write",),
    "generator's lag": ("lag",),
}
AT_HOSTS = {
    "local activation": "local",
    "write": "write",
    "a sync": "sync",
    "the voters' round": "signature",
}


def at_clients(saved: Any, phase: Phase) -> Line:
    """Of all clusters. A refusal counts as 60 s."""
    seconds = [
        tally["seconds"][str(at)]
        for tally in saved["clusters"].values()
        for at in phase.span
        if str(at) in tally["seconds"]
    ]
    waits: dict[str, Counter[int]] = {key: Counter() for keys in KINDS.values() for key in keys}
    for second in seconds:
        for key, counts in waits.items():
            counts.update(histograms.Histogram.decode(second[key]).micros())
    served, granted, refused = (
        sum(s[k] for s in seconds) for k in ("served", "granted", "refused")
    )
    line: dict[str, object] = {
        "served a second": served / len(phase.span),
        "refused, %": 100 * refused / max(1, granted + refused),
    }
    for name, keys in KINDS.items():
        counts = sum((waits[key] for key in keys), Counter[int]())
        line[name] = tuple(histograms.quantile(counts, share) / 1000 for share in (0.5, 0.99))
    return line


def at_hosts(results: Results, phase: Phase) -> Line:
    pairs = [
        (readings[phase.number], readings[phase.number + 1])
        for trace in results.traces.values()
        for readings in trace["hosts"].values()
        if readings[phase.number]["waits"] and readings[phase.number + 1]["waits"]
    ]
    line: dict[str, object] = {}
    for name, kind in AT_HOSTS.items():
        grown: dict[str, float] = {}
        for before, after in pairs:
            for bound, count in after["waits"].get(kind, {}).items():
                added = count - before["waits"].get(kind, {}).get(bound, 0)
                grown[bound] = grown.get(bound, 0) + added
        mean = 1000 * grown.pop("sum", 0) / (grown.get("+Inf") or math.nan)
        line[name] = (_quantile_ms(grown, 0.5), mean, _quantile_ms(grown, 0.99))
        if kind == "sync":
            line["syncs a second, a host"] = (
                grown.get("+Inf", 0) / len(phase.span) / (len(pairs) or 1)
            )
    lags = sorted(1000 * after["levels"]["lag_seconds"] for _, after in pairs)
    return line | {"queue: median host; worst": (median(lags), max(lags, default=math.nan))}


def slow(results: Results, phase: Phase) -> Line:
    """How many calls had each stage as their longest."""
    logged = [
        (call, ms, stage)
        for log in results.logs
        for at, call, _, _, ms, _, stage, _ in log["slow"]
        if at in phase.span
    ]
    worst = [
        (call, ms, stage)
        for trace in results.traces.values()
        for readings in trace["hosts"].values()
        for _, call, ms, _, _, stage, _, _ in readings[phase.number + 1]["slowest"]
    ]
    return {
        f"{call.lower()}, {name}": _stages([each[1:] for each in calls if each[0] == call])
        for name, calls in (("over 100 ms", logged), ("each host's worst", worst))
        for call in ("ACTIVATE", "WRITE")
    }


def _stages(calls: list[tuple[int, str]]) -> str:
    if not calls:
        return ""
    stages = Counter(stage for _, stage in calls).most_common(4)
    shares = ", ".join(f"{stage} {count / len(calls):.0%}" for stage, count in stages)
    return f"{len(calls)} of {median(ms for ms, _ in calls):.0f} ms: {shares}"


def _quantile_ms(below: dict[str, float], share: float) -> float:
    """Interpolated, within buckets that are 2 to 2.5 times as long as the last."""
    rank, lower, under = share * below.get("+Inf", 0), 0.0, 0.0
    for upper, count in sorted((float(bound), count) for bound, count in below.items()):
        if count >= rank > under:
            lower = lower or upper / 2
            return 1000 * lower * math.pow(upper / lower, (rank - under) / (count - under))
        lower, under = upper, count
    return math.nan
