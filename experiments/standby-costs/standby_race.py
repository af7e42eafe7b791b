#!/usr/bin/env python3
"""Runs one lab of a build with switches.patch, and prints what each option of that patch cost."""

import os
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench"))
from suite import usage
from suite.bench import ROOT, Bench, Json, run
from suite.lab import Lab, classes, group
from suite.load import offering
from suite.machine import Machine

TURN_SECONDS = 4
SWITCHES = Path("/tmp/race")
SCENARIOS: dict[str, tuple[int, str, Json]] = {
    "flat": (3, "cluster", {"mode": "cycles", "concurrency": 4_000, "objects": 150_000}),
    "standard": (7, "rack", {"rate": 12_600, "objects": 378_000}),
}


def choose(option: str) -> None:
    draft = SWITCHES.with_suffix(".new")
    draft.write_text(option)
    draft.rename(SWITCHES)


def race(lab: Lab, workload: Json, options: list[str]) -> None:
    """The first round warms up, and the first half of each turn is left out."""
    turns = (options + options[::-1]) * 2
    spent = []
    with offering(lab, workload, 15, TURN_SECONDS * len(turns) + 1) as load:
        for turn, option in enumerate(turns):
            choose(option)
            load.wait_until((turn + 0.5) * TURN_SECONDS)
            before = usage.cpu_by_thread(lab)["core"]
            load.wait_until((turn + 1) * TURN_SECONDS)
            spent.append(usage.cpu_by_thread(lab)["core"] - before)
        report = load.report()
    rows: dict[str, list[str]] = {option: [] for option in options}
    for turn in range(len(options), len(turns)):
        end = load.start() + (turn + 1) * TURN_SECONDS
        points = report.seconds(end - TURN_SECONDS / 2, end)
        served = sum(point["served"] for point in points)
        rows[turns[turn]].append(f"{spent[turn] / 1e3 / served:.0f} us, {served // len(points)}/s")
    for option, row in rows.items():
        print(f"{option}:", "; ".join(row))


def main(scenario: str, *options: str) -> None:
    os.environ["JAVA_HOME"] = java_home = run([ROOT / "bin/find-jdk"]).strip()
    hosts, survive, workload = SCENARIOS[scenario]
    clusters = {name: {"hosts": hosts, "racks": hosts} for name in ("use", "usc", "usw")}
    topology = {"clusters": clusters, "rtt": "azure", "classes": classes(survive)}
    with tempfile.TemporaryDirectory(dir="/var/tmp") as scratch:
        bench = Bench(ROOT, Path(scratch), True, Machine.here(), Path(java_home))
        with group(bench, topology) as lab:
            race(lab, workload | {"cluster-ratio": 1}, list(options))


main(*sys.argv[1:])
