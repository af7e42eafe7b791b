"""Tabulates what each cluster's machines and hosts did between one event and the next."""

import statistics
from collections import Counter, defaultdict
from typing import Any

HEADING = "cluster  5 s p99 ms     host cores   core thread  machine busy  k packets/s  rare paths"


def show(traces: list[Any], phase: int, span: range, p99s: dict[str, str]) -> None:
    """Each pair of figures is the median and the greatest, of hosts or of machines."""
    columns: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    paths: dict[str, Counter[str]] = defaultdict(Counter)
    for trace in traces:
        rows = _during(trace, span)
        if len(rows) < 2:
            continue
        first, last = rows[0], rows[-1]
        took = last["at"] - first["at"]
        for cluster in {host.partition("/")[0] for host in trace["hosts"]} or {"drivers"}:
            busy = (last["busy"] - first["busy"]) / (last["all"] - first["all"])
            columns[cluster]["busy"].append(busy)
            columns[cluster]["packets"].append((last["packets"] - first["packets"]) / took / 1000)
        for host, then, now in zip(trace["hosts"], first["hosts"], last["hosts"], strict=True):
            cluster = host.partition("/")[0]
            if None not in then + now:
                columns[cluster]["process"].append((now[0] - then[0]) / took / 100)
                columns[cluster]["thread"].append((now[1] - then[1]) / took / 100)
            before, after = (each[host] for each in trace["counters"][phase : phase + 2])
            if before and after:
                paths[cluster] += Counter(after) - Counter(before)
    cores = sum(sum(column["process"]) for column in columns.values())
    print(f"       {HEADING}; hosts use {cores:.0f} cores")
    for cluster in [*p99s, "drivers"]:
        cells = [spread(columns[cluster][key]) for key in ("process", "thread", "busy", "packets")]
        rare = " ".join(f"{name}={count}" for name, count in paths[cluster].most_common(8))
        print(f"       {cluster:8} {p99s.get(cluster, ''):14}", *(f"{c:12}" for c in cells), rare)


def machine_cores(traces: list[Any], span: range) -> float:
    """All that the hosts' machines used, with the kernel's work for the network and the disk."""
    return sum(
        float((rows[-1]["busy"] - rows[0]["busy"]) / (rows[-1]["at"] - rows[0]["at"]) / 100)
        for trace in traces
        if trace["hosts"] and len(rows := _during(trace, span)) > 1
    )


def _during(trace: Any, span: range) -> list[Any]:
    return [row for row in trace["seconds"] if span.start <= row["at"] < span.stop + 1]


def spread(values: list[float]) -> str:
    if not values:
        return "-"
    pair = statistics.median(values), max(values)
    return ", ".join(f"{value:.2f}" if value < 10 else f"{value:.0f}" for value in pair)
