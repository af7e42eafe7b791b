"""Tabulates what clients, shards, hosts and machines did between one event and the next."""

import statistics
from collections import Counter
from collections.abc import Sequence

from scale.results import Phase, Results

WAITS = {
    "local p99 of 5 s": "localP99Next5sMs",
    "protected": "protectedP99Next5sMs",
    "of all free": "freeP99Next5sMs",
    "of all offered": "offeredP99Next5sMs",
    "median": "localP50Ms",
    "longest": "localMaxMs",
    "write median": "writeP50Ms",
    "p99": "writeP99Ms",
    "generator's lag p99": "lagP99Ms",
}
SHARDS = ("short", "astray", "lone", "unavailable", "backlog", "aside")
COLUMNS = ("5 s p99 ms", "refused/s", "host cores", "busiest", "machine busy", "k packets/s")


def show(results: Results, phase: Phase, detail: bool) -> None:
    span, stayed = phase.span, phase.stayed

    def total(key: str, clusters: tuple[str, ...]) -> int:
        return int(sum(results.values(key, span, clusters)))

    print(
        f"{phase.second:4} s {phase.label()}: {total('served', results.clusters) // len(span)}/s",
        *(
            f"{total(key, stayed)} {key} ({total(key, results.clusters)} in all)"
            for key in ("refused", "stranded", "lost")
        ),
        sep=", ",
    )
    _line("ms", {name: spread(results.values(key, span, stayed)) for name, key in WAITS.items()})
    rows = results.shards(span, stayed)
    _line("shards", {key: spread([row[key] for row in rows]) for key in SHARDS})
    _line("verdicts", dict(results.verdicts(span)))
    for name, machines in (("servers", results.servers()), ("drivers", results.drivers())):
        shares = {k: spread(results.rates(k, span, machines, "all")) for k in ("busy", "stolen")}
        rates = {f"{k}/s": spread(results.rates(k, span, machines)) for k in ("packets", "resent")}
        cost = {"ms for an activation": f"{results.cpu_ms(span):.2f}"} if name == "servers" else {}
        _line(name, {**shares, **rates, **cost})
    _hosts(results, phase)
    if detail:
        print("       each second", *map(figure, results.values("localP99Ms", span, stayed)))
        print("       short", *(f"{row['short']}/{row['lone']}" for row in rows))
        _clusters(results, phase)


def _hosts(results: Results, phase: Phase) -> None:
    threads = results.growth(phase, "threads").values()
    busiest = [name for name, _ in sum(threads, Counter[str]()).most_common(8)]
    ticks = 100 * len(phase.span)
    _line("cores", {name: spread([each[name] / ticks for each in threads]) for name in busiest})
    pauses = [each for log in results.logs for each in log["pauses"] if int(each[0]) in phase.span]
    sizes = [
        readings[phase.number + 1]["sizes"]
        for trace in results.traces.values()
        for readings in trace["hosts"].values()
    ]
    paused = sum(ms for _, ms, _ in pauses) / (1000 * len(phase.span) * max(1, len(results.logs)))
    memory = {
        "paused": f"{paused:.2%}",
        "pause ms": spread([ms for _, ms, _ in pauses]),
        "heapMiB": spread([heap for _, _, heap in pauses]),
    }
    for key in ("residentMiB", "diskMiB", "primaries", "descriptors"):
        memory[key] = spread([each[key] for each in sizes if key in each])
    _line("memory", {**memory})
    counts = sum(results.growth(phase, "counts").values(), Counter[str]())
    _line("paths", dict(counts.most_common(14)))


def _clusters(results: Results, phase: Phase) -> None:
    print("       cluster", *(f"{name:13}" for name in COLUMNS), "rare paths")
    ticks = 100 * len(phase.span)
    grown = [results.growth(phase, kind) for kind in ("threads", "counts")]
    for cluster in results.clusters:
        machines = results.servers(cluster)
        threads, counts = ([c for h, c in each.items() if h.startswith(cluster)] for each in grown)
        cells = (
            results.values("localP99Next5sMs", phase.span, (cluster,)),
            results.values("refused", phase.span, (cluster,)),
            [each["process"] / ticks for each in threads],
            [count / ticks for each in threads for _, count in each.most_common(2)[1:]],
            results.rates("busy", phase.span, machines, "all"),
            [rate / 1000 for rate in results.rates("packets", phase.span, machines)],
        )
        rare = (f"{name}={n}" for name, n in sum(counts, Counter[str]()).most_common(7))
        print(f"       {cluster:7}", *(f"{spread(cell):13}" for cell in cells), *rare)


def _line(heading: str, figures: dict[str, object]) -> None:
    if figures:
        print(f"       {heading:8}", "; ".join(f"{name} {each}" for name, each in figures.items()))


def spread(values: Sequence[float]) -> str:
    """The median and the greatest."""
    return f"{figure(statistics.median(values))}, {figure(max(values))}" if values else "-"


def figure(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{round(value, 4):.3g}"
