"""Sums up one run from every machine's results, and checks the histories."""

import argparse
import json
import math
import re
import statistics
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scale import goals, phases
from scale.costs import host_id
from scale.phases import figure, spread
from scale.plan import TENURE
from scale.results import Results, gather, merge
from scale.timing import report as timing
from suite import profiler

LISTED = 8


def show(args: argparse.Namespace) -> int:
    if args.time:
        with tempfile.TemporaryDirectory() as scratch:
            timing.show(Results(args.out, args.name, Path(scratch), args.without))
        return 0
    for step in ("up", "preload", args.name, "read-back"):
        _step(args.out, step)
    _idle(args.out)
    for start in gather(args.out, f"{args.name}.start").values():
        print(
            f"{start['rate']} a second, after {start['settledS']} s of waiting for short shards;",
            f"still short: {start['stillShort'] or 'none'}",
        )
    with tempfile.TemporaryDirectory() as scratch:
        results = Results(args.out, args.name, Path(scratch), args.without)
        _stragglers(results)
        print(json.dumps(results.everyone["total"]["waits"]))
        for cluster, seen in results.everyone["clusters"].items():
            if seen["incidents"]:
                print(cluster, json.dumps(seen["incidents"]))
        print("\nPHASES. A pair is the median and the greatest. Waits are of clusters that stayed.")
        results.prefetch((each,) for each in results.clusters if args.detail)
        for phase in results.phases:
            phases.show(results, phase, args.detail)
        _logs(results)
        _profiles(results)
        print("\nGOALS")
        goals.show(results)
        if args.plot:
            from scale.plot import draw  # Only this needs matplotlib.

            draw(results, args.plot)
        return _check(results)


def _step(out: Path, step: str) -> None:
    machines = gather(out, f"{step}.step")
    if not machines:
        return
    took = {machine: each["to"] - each["from"] for machine, each in machines.items()}
    objects = sum(each["objects"] for each in machines.values() if not each["status"])
    failed = {machine: each["last"] for machine, each in machines.items() if each["status"]}
    repeated = sum(each.get("tries", 1) > 1 for each in machines.values())
    print(
        f"{step}: {spread(list(took.values()))} s on {len(took)} machines,",
        f"{max(took, key=lambda machine: took[machine])} last;",
        f"{repeated} tried again; {len(failed)} failed",
        f"and the rest did {objects} objects" if objects else "",
    )
    for machine, said in list(failed.items())[:LISTED]:
        print(f"  {machine}: {said}")


def _idle(out: Path) -> None:
    machines = gather(out, "idle.costs").values()
    hosts = [host for machine in machines for host in machine["hosts"]]
    if hosts:
        print("idle: busyPercent", spread([machine["busyPercent"] for machine in machines]))
        for key in ("corePercent", "residentMiB", "descriptors"):
            print(f"  {key} {spread([host[key] for host in hosts])}")


def _stragglers(results: Results) -> None:
    """One slow driver of fifty would decide the p99 of all; `--without` leaves it out."""
    traced = {log["id"] for log in results.logs}
    silent = [each for each in map(host_id, results.plan["hosts"]) if each not in traced]
    counted = {results.traces[each]["machine"] for each in results.waits if each in results.traces}
    silent += [each for each in results.plan["drivers"] if each not in counted]
    if silent:
        print(f"LEFT OUT, {len(silent)}:", *silent)
    with ThreadPoolExecutor(8) as pool:
        reports = pool.map(lambda file: merge([file], ()), results.waits.values())
    typical = [
        (
            [
                statistics.median(p[key] for p in report["series"])
                for key in ("lagP99Ms", "localP99Ms")
            ],
            driver,
        )
        for driver, report in zip(results.waits, reports, strict=True)
        if report["series"]
    ]
    print("Drivers' lag p99:", spread([lag for (lag, _), _ in typical]), end="; with local p99:")
    for (lag, local), driver in sorted(typical, reverse=True)[:LISTED]:
        print(f" {driver} {figure(lag)}/{figure(local)}", end="")
    print()


def _logs(results: Results) -> None:
    print("\nVerdicts before the run:", dict(results.verdicts(range(results.run["from"]))))
    aside = Counter(w for log in results.logs for _, k, w in log["verdicts"] if k == "set aside")
    print(f"{len(aside)} hosts were ever set aside:", dict(aside.most_common(LISTED)))
    ended = [event for event in results.events if event.kind in ("kill", "stop", "off")]
    meant = {host_id(h) for h in results.plan["hosts"] if any(e.names(h) for e in ended)}
    for log in results.logs:
        if not log["running"] and log["id"] not in meant:
            print(f"{log['id']} STOPPED BY ITSELF:", *log["lines"][-3:], sep="\n  ")
    warnings = Counter(
        re.sub(r"(\b[a-z]{3}/h)?\d+", "N", line.partition(" ")[2])[:160]
        for log in results.logs
        for line in log["lines"]
        if re.search(r"\b(WARN|ERROR)\b", line)
    )
    for text, count in warnings.most_common(2 * LISTED):
        print(f"{count:7} {text}")


def _profiles(results: Results) -> None:
    for event in (each for each in results.events if each.kind == "profile"):
        hosts = gather(results.out, f"{results.name}.{event.second}.stacks").values()
        stacks = sum(map(Counter[str], hosts), Counter[str]())
        for kind, shares in profiler.share_out(stacks, 100).items():
            listed = "; ".join(f"{name} {share:.1f}" for name, share in shares.items())
            print(f"Profile of {len(hosts)} hosts at {event.second} s, % {kind}: {listed}")


def _switched_off(results: Results) -> None:
    seen = gather(results.out, "read-back.off").values()
    for event in (each for each in results.events if each.kind == "retire"):
        if times := [each[event.what] or math.inf for each in seen if event.what in each]:
            since = results.run["from"] + event.second
            goals.row(f"  with {event.what} off; s since it was retired", max(times) - since)


def _check(results: Results) -> int:
    """Every play's histories, since a later one reads what an earlier one wrote."""
    stayed, wrong = results.phases[-1].stayed, results.everyone["wrongAnswers"]
    # `check` sees only a sample of the objects, and `load` counts every hold that was lost.
    lost = sum(
        count
        for cluster, seen in results.everyone["clusters"].items()
        for what, count in seen["incidents"].items()
        if cluster in stayed and what.startswith("lost")
    )
    goals.row("holds lost in the clusters that stayed", lost, 0)
    goals.row("wrong answers", results.everyone["total"]["incidents"].get("wrong answer", 0), 0)
    read = gather(results.out, "read-back.step").values()
    if read:
        whole = sum(each["objects"] for each in read if not each["status"])
        goals.row("objects read back", whole, least=results.plan["workload"]["objects"])
        _switched_off(results)
    print(*wrong, sep="\n", flush=True)
    files = [file for _, file in results.unpack("*.jsonl")]
    command = [TENURE, "check", "--steady", ",".join(stayed), *map(str, files)]
    broken = subprocess.run(command, check=False).returncode
    if broken and len(results.drivers()) < len(results.plan["drivers"]):
        print("Some drivers' histories are missing, so their writes look as if never sent.")
    return broken or int(bool(wrong or lost or any(each["status"] for each in read)))
