#!/usr/bin/env python3
"""Cycles a second for each HOSTS:CORES:LOOPS, such as 1:12:4. Run it in a patched checkout."""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path

SECONDS = 10
TENURE = "bin/tenure"


def cpu_seconds(pids: list[int]) -> float:
    stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def race(folder: Path, hosts: int, cores: int, loops: int) -> str:
    options = [f"-Dtenure.loops={loops}", f"-XX:ActiveProcessorCount={cores}"]
    kind = {"replicas": hosts, "survive": "rack"}
    topology = {
        "clusters": {"use": {"hosts": hosts}},
        "joined": ["use"],
        "heap": f"{2048 * loops}MiB",
        "java-options": [*options, f"-XX:ParallelGCThreads={cores}"],
        "classes": {"inventory": kind, "escrow": kind},
    }
    workload = {"mode": "cycles", "objects": 128_000, "concurrency": 2_000 * max(2, loops)}
    (folder / "lab.json").write_text(json.dumps(topology))
    times = {"warmup": "15s", "duration": f"{SECONDS}s"}
    (folder / "load.json").write_text(json.dumps(workload | times))
    lab = ["--dir", str(folder / "lab")]
    try:
        subprocess.run(
            [TENURE, "lab", "up", str(folder / "lab.json"), *lab], check=True, capture_output=True
        )
        pids = [host["pid"] for host in json.loads((folder / "lab/hosts.json").read_text())]
        for number, pid in enumerate(pids):
            own = f"{number * cores}-{(number + 1) * cores - 1}"
            subprocess.run(["taskset", "-acp", own, str(pid)], check=True, capture_output=True)
        rest = ["taskset", "-c", f"{hosts * cores}-{len(os.sched_getaffinity(0)) - 1}"]
        command = [
            *rest,
            TENURE,
            "load",
            str(folder / "load.json"),
            *lab,
            "--json",
            "--threads",
            "12",
        ]
        with (folder / "progress").open("w") as progress:
            java = os.environ | {"TENURE_JAVA_OPTS": "-Xms6g"}
            load = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=progress, env=java)
        while not (start := re.findall(r"s from (\S+)\n", (folder / "progress").read_text())):
            if load.poll() is not None:
                sys.exit((folder / "progress").read_text())
            time.sleep(0.2)
        time.sleep(max(0, datetime.fromisoformat(start[0]).timestamp() - time.time()))
        before = cpu_seconds(pids), cpu_seconds([load.pid])
        time.sleep(SECONDS - 1)
        used = (cpu_seconds(pids) - before[0]) / (SECONDS - 1)
        generator = (cpu_seconds([load.pid]) - before[1]) / (SECONDS - 1)
        report = json.loads(load.communicate()[0])
    finally:
        subprocess.run([TENURE, "lab", "down", *lab], check=False, capture_output=True)
    total = report["total"]
    rate = total["grantedPerSecond"]
    return (
        f"{rate:,.0f} a second, {used:.1f} cores, {used / rate * 1e6:.1f} us each, "
        f"load {generator:.1f} cores, "
        f"p99 {total['waits']['local']['p99Ms']:.0f} ms, {total['refused']} refused, "
        f"{len(report['wrongAnswers'])} wrong"
    )


for shape in sys.argv[1:]:
    with tempfile.TemporaryDirectory(dir=".") as scratch:
        print(shape, race(Path(scratch), *map(int, shape.split(":"))), flush=True)
