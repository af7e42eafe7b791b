#!/usr/bin/env python3
"""Three busy hosts with a core each, through a launch, an overload or a repair. See README.md."""

import argparse
import os
import shutil
import signal
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from statistics import median

from causes import hosts_of, restrain_compilers

from suite.api import ask
from suite.bench import ROOT, Bench, Json, run
from suite.lab import Lab, pin
from suite.load import Report, offering
from suite.machine import Machine
from suite.sections.repair import _backlog, _lose_rack

Phase = tuple[int, int, str]


def phase(text: str) -> Phase:
    seconds, rate, *word = text.split(":")
    return int(seconds), int(rate), "".join(word)


def play(lab: Lab, data: Json, phases: list[Phase]) -> None:
    hosts = [host for host in lab.hosts() if host.rack != "r4"]
    starts = [sum(seconds for seconds, _, _ in phases[:at]) for at in range(len(phases) + 1)]
    steps = [{"from": f"{at}s", "rate": each[1]} for at, each in zip(starts, phases, strict=False)]
    workload = data | {"rate": phases[0][1], "steps": steps[1:]}
    repair: list[int] = []
    with offering(lab, workload, 14, starts[-1], "--skip-preload") as load:
        # Until now they have had all the cores to compile with.
        load.wait_until(-3)
        for host, core in zip(hosts, lab.bench.machine.cores, strict=False):
            pin(host, [core])
        for at, (seconds, _, word) in zip(starts, phases, strict=False):
            load.wait_until(at)
            speed = float(word.removeprefix("speed=")) if word.startswith("speed=") else 1
            slowness = {"lateMs": 0, "diskMs": 0, "stallMs": 0, "everyMs": 1000, "speed": speed}
            for host in hosts:
                ask(host, "/v1/lab/slow", slowness)
            if word.startswith("idle"):
                restrain_compilers(lab, word)
            if word == "repair":
                ask(hosts[0], "/v1/repair/resume", {})
                while time.time() < load.start() + at + seconds - 2 and repair[-1:] != [0]:
                    time.sleep(2)
                    repair.append(_backlog(hosts[0])[0])
        report = load.report()
    for at, each in zip(starts, phases, strict=False):
        show(report, load.start() + at, each)
    print("holds lost", report.evicted, "; refusals", report.json["total"]["incidents"])
    if repair:
        print("replicas to copy, every 2 s:", *repair)


def show(report: Report, start: float, played: Phase) -> None:
    seconds, rate, word = played
    points = report.seconds(start, start + seconds)
    p99s = [each["localP99Ms"] for each in points]
    refusing = [at + 1 for at, each in enumerate(points) if each["refused"]]
    print(
        f"{rate} {word}: served {sum(each['served'] for each in points) // seconds}",
        f"(least {min(each['served'] for each in points)})",
        f"refused {sum(each['refused'] for each in points)} until {max(refusing, default=0)} s",
        f"p99 {median(p99s):.0f}/{max(p99s):.0f}",
        "write max",
        "/".join(f"{each['writeMaxMs']:.0f}" for each in points),
        f"lag {max(each['lagP99Ms'] for each in points):.0f}",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("phases", nargs="+", type=phase, help="SECONDS:RATE[:repair, :idle or :speed=0.2]")
    add("--objects", type=int, default=400_000)
    add("--tree", type=Path, default=ROOT, help="measure another checkout's hosts")
    add("--dir", default="/dev/shm")
    options = parser.parse_args()
    os.environ["JAVA_HOME"] = java_home = run([ROOT / "bin/find-jdk"]).strip()
    scratch = Path(tempfile.mkdtemp(prefix="tenure-busy-", dir=options.dir))
    bench = Bench(ROOT, scratch, True, Machine.here(), Path(java_home))
    repairs = any(word == "repair" for _, _, word in options.phases)
    data: Json = {"objects": options.objects, "state-median": "192B"}
    data |= {f"{kind}-share": 0 for kind in ("resident", "shared", "take-over")}
    topology = {"clusters": {"use": {"hosts": 3 + repairs, "racks": 3 + repairs}}, "shards": 128}
    with hosts_of(options.tree, bench, topology) as lab:
        lab.command("load", bench.new_file("workload", data), "--import")
        if repairs:
            ask(lab.hosts()[0], "/v1/repair/pause", {})
            # Nobody waits for a drained host to return.
            ask(_lose_rack(lab, "r4", signal.SIGKILL), "/v1/drains/r4", {})
        play(replace(lab, client_cores=bench.machine.cores[3:]), data, options.phases)
    shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
