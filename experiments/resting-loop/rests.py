#!/usr/bin/env python3
"""Runs one lab of a build with switches.patch, and prints what each option of that patch cost."""

import os
import sys
import tempfile
import time
from contextlib import AbstractContextManager
from pathlib import Path
from statistics import median

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench"))
from suite import usage
from suite.bench import ROOT, Bench, Json, run, sleep_until
from suite.lab import Lab, three_servers
from suite.load import offering
from suite.machine import Machine
from suite.sections import profile, spread

TURN_SECONDS = 3


def race(lab: Lab, workload: Json, options: list[str], warmup: int, rounds: int) -> None:
    """The hosts pick their option by the wall clock. The first second of each turn is left out."""
    seconds = TURN_SECONDS * (rounds * len(options) + 1)
    spent: dict[int, tuple[int, int]] = {}
    with offering(lab, workload, warmup, seconds) as load:
        first = -(-int(load.start()) // TURN_SECONDS)
        for turn in range(first, first + rounds * len(options)):
            sleep_until(turn * TURN_SECONDS + 1)
            cpu, packets, began = _steady(lab), _packets(), time.monotonic()
            sleep_until((turn + 1) * TURN_SECONDS - 0.05)
            scale = (TURN_SECONDS - 1) / (time.monotonic() - began)
            spent[turn] = int((_steady(lab) - cpu) * scale), int((_packets() - packets) * scale)
        report = load.report()
    print("option: activations a second, us and packets for each, local p50 and p99")
    for index, option in enumerate(options):
        rows = []
        for turn, (cpu, packets) in spent.items():
            if turn % len(options) == index:
                points = report.seconds(turn * TURN_SECONDS + 1, (turn + 1) * TURN_SECONDS)
                granted = sum(point["granted"] for point in points)
                waits = [median(at[key] for at in points) for key in ("localP50Ms", "localP99Ms")]
                rows.append([granted / len(points), cpu / 1e3 / granted, packets / granted, *waits])
        print(f"{option}:", *(f"{median(column):.4g}" for column in zip(*rows, strict=True)))


def _steady(lab: Lab) -> int:
    used = usage.cpu_by_thread(lab)
    return used["all"] - used["compilers"]


def _packets() -> int:
    return int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[1])


def main(scenario: str, rounds: str, *options: str) -> None:
    os.environ["JAVA_HOME"] = java_home = run([ROOT / "bin/find-jdk"]).strip()
    switches = f"-Dtenure.options={','.join(options)}"
    with tempfile.TemporaryDirectory(dir="/var/tmp") as scratch:
        bench = Bench(ROOT, Path(scratch), True, Machine.here(), Path(java_home))
        kind, _, size = scenario.partition("@")
        started: AbstractContextManager[Lab]
        if kind == "cycles":
            started, warmup = three_servers(bench, switches), 15
            workload = profile.FLAT_OUT | {"concurrency": int(size)}
        else:
            started, warmup = spread.cluster(bench, int(kind), switches), 30
            workload = spread.standard(spread.LIGHT_RATE) | {"rate": int(size)}
        with started as lab:
            print(scenario)
            race(lab, workload, list(options), warmup, int(rounds))


main(*sys.argv[1:])
