"""Sums up one run from every machine's results, and checks the histories."""

import gzip
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from scale import phases
from scale.phases import spread
from scale.plan import TENURE, THRESHOLD_MIB, Event


def show(out: Path, name: str, plot: Path | None, detail: bool) -> int:
    for phase in ("idle", name):
        _costs(phase, _gather(out, f"{phase}.costs"))
    [run] = _gather(out, f"{name}.events")
    events = run["events"]
    everyone = _merge(out, name, [])
    struck = {event["what"] for event in events}
    stayed = [each for each in everyone["clusters"] if each not in struck]
    touched = {who.partition("/")[0] for what in struck for who in what.split(",")}
    series = {
        "all": everyone["series"],
        "stayed": _merge(out, name, stayed)["series"],
        "untouched": _merge(out, name, [each for each in stayed if each not in touched])["series"],
    }
    print(json.dumps({key: everyone["total"][key] for key in ("waits", "incidents")}))
    for cluster, seen in everyone["clusters"].items():
        if seen["incidents"]:
            print(cluster, json.dumps(seen["incidents"]))
    traces = [json.loads(gzip.decompress(f.read_bytes())) for f in out.glob(f"*/{name}.trace.gz")]
    apart = {each: _merge(out, name, [each])["series"] for each in everyone["clusters"] if detail}
    _phases(run, series, apart, traces)
    _disks(run, traces)
    _changes(run, [log for logs in _gather(out, f"{name}.logs") for log in logs])
    _slowest_writes(out, name, run)
    if plot:
        from scale.plot import draw  # Only this needs matplotlib.

        draw(run, series, plot)
    print("wrong answers:", everyone["wrongAnswers"], flush=True)
    # `check` sees only a sample of the objects, and `load` counts every hold that was lost.
    lost = sum(
        count
        for cluster in stayed
        for what, count in everyone["clusters"][cluster]["incidents"].items()
        if what.startswith("lost")
    )
    print("holds lost in the clusters that stayed:", lost, flush=True)
    return _check(out, stayed) or int(bool(everyone["wrongAnswers"] or lost))


def _gather(out: Path, name: str) -> list[Any]:
    return [json.loads(file.read_text()) for file in sorted(out.glob(f"*/{name}"))]


def _merge(out: Path, name: str, clusters: list[str]) -> Any:
    command = [TENURE, "load", "--json", "--merge", *map(str, out.glob(f"*/{name}.waits"))]
    command += ["--clusters", ",".join(clusters)] if clusters else []
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)


def _costs(phase: str, machines: list[Any]) -> None:
    hosts = [host for machine in machines for host in machine["hosts"]]
    if not hosts:
        return
    cores = sum(host["corePercent"] for host in hosts) / 100
    print(f"{phase}: {len(hosts)} hosts use {cores:.1f} cores; median and greatest of")
    print("  busyPercent", spread([machine["busyPercent"] for machine in machines]))
    for key in ("corePercent", "residentMiB", "descriptors"):
        largest, smallest = (
            spread([host[key] for host in hosts if host["cluster"] == cluster] or [0])
            for cluster in ("use", "zaf")
        )
        print(f"  {key} {spread([host[key] for host in hosts])}; use {largest}; zaf {smallest}")


def _phases(run: Any, series: Any, apart: Any, traces: Any) -> None:
    """A phase runs from one event to the next. Untouched clusters stayed, and lost no rack."""
    starts = [(0, "steady")] + [(e["second"], f"{e['kind']} {e['what']}") for e in run["events"]]
    ends = [second for second, _ in starts[1:]] + [run["seconds"]]
    for phase, ((start, label), end) in enumerate(zip(starts, ends, strict=True)):
        span = range(run["from"] + start, run["from"] + end)
        if not span:
            continue
        points = [point for point in series["all"] if point["epochSecond"] in span]
        granted = sum(point["granted"] for point in points) // max(1, len(span))
        refused = sum(point["refused"] for point in points)
        p99s = "; ".join(f"{key} {_p99(series[key], span)}" for key in ("stayed", "untouched"))
        print(f"{start:4} s {label}: {granted}/s, {refused} refused, 5 s p99 in ms: {p99s}")
        longest = max((point["localMaxMs"] for point in points), default=0)
        cost = phases.machine_cores(traces, span) / max(1, granted) * 1e6
        medians = spread([point["localP50Ms"] for point in points])
        print(f"       medians {medians}; longest {longest:.0f} ms; CPU {cost:.0f} µs each")
        if apart:
            print("       each second", *(f"{point['localP99Ms']:.1f}" for point in points))
            phases.show(traces, phase, span, {name: _p99(apart[name], span) for name in apart})


def _p99(series: list[Any], span: range) -> str:
    return spread([p["localP99Next5sMs"] for p in series if p["epochSecond"] in span[:-4]])


def _disks(run: Any, traces: list[Any]) -> None:
    """The machines that came within twice the threshold."""
    for trace in traces:
        least, at = min((row["freeMiB"], row["at"]) for row in trace["seconds"])
        if trace["hosts"] and least < 2 * THRESHOLD_MIB:
            clear = least - THRESHOLD_MIB
            print(f"{trace['hosts']}: {clear} MiB above the threshold at {at - run['from']:.0f} s")


def _changes(run: Any, logs: list[Any]) -> None:
    for event in run["events"]:
        version = str(event.get("version"))
        had = [log["had"][version] for log in logs if version in log["had"]]
        settled = [log["settled"][version] for log in logs if version in log["settled"]]
        if had and settled:
            print(
                f"version {version}: on {len(had)} hosts {max(had) - min(had):.2f} s after the "
                f"first; {len(settled)} knew it settled by {max(settled) - min(had):.2f} s"
            )
        if len(event) > 3:
            print(json.dumps(event))
    replaced = sorted(round(at - run["from"]) for log in logs for at in log["replaced"])
    during = [second for second in replaced if second >= 0]
    print(f"hosts replaced: {len(replaced) - len(during)} before, {len(during)} at {during[:40]}")
    stopped = [log["id"] for log in logs if not log["running"]]
    print(f"{len(stopped)} of {len(logs)} hosts have stopped: {stopped[:10]}")


def _slowest_writes(out: Path, name: str, run: Any) -> None:
    """Among the sampled inventories' writes that began within 5 s of a rack's loss."""
    events = [Event(event["second"], event["kind"], event["what"]) for event in run["events"]]
    for loss in (run["from"] + event.second for event in events if event.loses_racks()):
        took = []
        for history in out.glob(f"*/{name}.jsonl.gz"):
            with gzip.open(history) as lines:
                took += [
                    ((int(call["endUs"]) - int(call["startUs"])) / 1e6, call["outcome"])
                    for call in map(json.loads, lines)
                    if call.get("op") == "write"
                    and call["outcome"] != "PENDING"
                    and call["object"].startswith("inventory/")
                    and abs(int(call["startUs"]) / 1e6 - loss) < 5
                ]
        print(f"slowest of {len(took)} writes at {loss - run['from']} s: {sorted(took)[-3:]}")


def _check(out: Path, stayed: list[str]) -> int:
    """Every run's histories, since a later run reads what an earlier one wrote."""
    with tempfile.TemporaryDirectory() as folder:
        files = []
        for packed in out.glob("*/*.jsonl.gz"):
            files.append(Path(folder, f"{packed.parent.name}-{packed.stem}"))
            files[-1].write_bytes(gzip.decompress(packed.read_bytes()))
        steady = ["--steady", ",".join(stayed)]
        return subprocess.run([TENURE, "check", *steady, *files], check=False).returncode
