#!/usr/bin/env python3
"""Freezes a rack of a crowded lab under load, and shows where the survivors' time goes.

Each of five racks is pinned to its own share of the cores, as on a machine of its own, so a frozen
rack's cores help nobody. The load has the rest. With trace.patch in the build, the failover's steps
are shown too.
"""

import argparse
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import time
from collections import Counter, defaultdict
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

RACKS = 5
STEP_SECONDS = 0.5
STEPS = 12

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("tenure", help="the command of the build to try")
parser.add_argument("folder", type=Path, help="emptied first")
parser.add_argument("--hosts", type=int, default=10)
parser.add_argument("--shards", type=int, default=256)
parser.add_argument("--rate", type=int, default=90, help="activations a second for each host")
parser.add_argument("--warm", type=int, default=60, help="seconds of load before the freeze")
parser.add_argument("--rack", default="r3")
parser.add_argument("--pairs", action="store_true", help="once warm, racks share cores in pairs")
parser.add_argument("--nice", type=int, help="for the second compiler, from just before the freeze")
parser.add_argument("--java", default="", help="more options for the hosts")
parser.add_argument("--profiler", help="async-profiler's library, for the first two survivors")
options = parser.parse_args()
folder = options.folder
lab = folder / "lab"
cores = sorted(os.sched_getaffinity(0))
each = max(1, (len(cores) - 1) // (RACKS + 1))
load_cores = cores[RACKS * each :]


def tenure(*words: object) -> None:
    subprocess.run([options.tenure, *map(str, words)], check=True, stdout=subprocess.DEVNULL)


def pin(host: Any, share: int) -> None:
    own = ",".join(map(str, cores[share * each : (share + 1) * each]))
    subprocess.run(
        ["taskset", "-acp", own, str(host["pid"])], check=False, stdout=subprocess.DEVNULL
    )


def threads(hosts: Any) -> tuple[Counter[str], Counter[str]]:
    """Nanoseconds on a core, and waiting for one, by the thread's name."""
    ran, waited = Counter[str](), Counter[str]()
    for host in hosts:
        for task in Path(f"/proc/{host['pid']}/task").iterdir():
            try:
                name = re.sub(r"[-#\d\s]+$", "", (task / "comm").read_text())
                on, off, _ = map(int, (task / "schedstat").read_text().split())
            except OSError:
                continue
            ran[name] += on
            waited[name] += off
    return ran, waited


def show_threads(readings: Any, survivors: int) -> None:
    print(f"% of a core for each survivor, every {STEP_SECONDS} s from {STEP_SECONDS} s before")
    for name in ["core", "control", "disk", "C2 CompilerThre", "C1 CompilerThre", "read-ahead"]:
        for kind in (0, 1) if name in ("core", "control") else (0,):
            shares = [
                (b[kind][name] - a[kind][name]) / 1e7 / (tb - ta) / survivors
                for (ta, a), (tb, b) in pairwise(readings)
            ]
            print(f"{name[:10]:10} {['runs', 'waits'][kind]:5}", *(f"{s:3.0f}" for s in shares))


def show_steps(frozen_at: float) -> None:
    steps = defaultdict[str, list[float]](list)
    for log in lab.glob("hosts/*/*/host.log"):
        for line in log.read_text().splitlines():
            if found := re.match(r"TRACE (\d+) (\S+) (\d+)", line):
                steps[found[2]] += [int(found[1]) - frozen_at * 1000] * int(found[3])
            elif found := re.match(r"(\S+Z) .*(Moving shards off|Replacing|is down)", line):
                at = datetime.fromisoformat(found[1]).timestamp()
                steps[found[2]].append((at - frozen_at) * 1000)
    print("verdicts before:", sum(-40_000 < t < 0 for t in steps["Moving shards off"]))
    rows = [(sorted(t for t in times if 0 <= t < 6000), step) for step, times in steps.items()]
    for times, step in sorted(row for row in rows if row[0]):
        ranks = (times[int(share * (len(times) - 1))] for share in (0, 0.5, 0.9, 1))
        print(f"{step:18} {len(times):6} first, median, p90, last:", *(f"{t:5.0f}" for t in ranks))


def show_waits(report: Any, frozen_at: float) -> None:
    series = [s for s in report["series"] if s["epochSecond"] + 5 <= frozen_at]
    calm = statistics.median(s["localP99Next5sMs"] for s in series)
    worst = max(s["localP99Next5sMs"] for s in report["series"][len(series) : -4])
    total = report["total"]
    longest = {name: round(wait["maxMs"]) for name, wait in total["waits"].items()}
    print("longest", longest)
    print(f"RESULT calm {calm:.0f} worst5s {worst:.0f} refused {total['refused']}")


shutil.rmtree(folder, ignore_errors=True)
folder.mkdir(parents=True)
rules = {"replicas": 3, "survive": "rack", "rules": ["at most 1 per rack", "freedisk > 2048MiB"]}
topology = {
    "clusters": {"use": {"hosts": options.hosts, "racks": RACKS, "shards": options.shards}},
    "joined": ["use"],
    "classes": {"inventory": rules, "escrow": rules},
    "frozen-disk-readings": True,
    "heap": "1GiB",
    "java-options": ["-XX:ActiveProcessorCount=2", *options.java.split()],
}
rate = options.rate * options.hosts
workload = {
    "objects": 30 * rate,
    "rate": rate,
    "warmup": f"{options.warm - 12}s",
    "duration": "24s",
}
(folder / "lab.json").write_text(json.dumps(topology))
(folder / "load.json").write_text(json.dumps(workload))
frozen, load = [], None
try:
    tenure("lab", "up", folder / "lab.json", "--dir", lab, "--timeout", "3m")
    hosts = json.loads((lab / "hosts.json").read_text())
    tenure("load", folder / "load.json", "--dir", lab, "--import")
    for host in hosts:
        pin(host, int(host["rack"][1:]) - 1)
    os.sched_setaffinity(0, load_cores)
    start = int(time.time()) + 6
    words = ["load", folder / "load.json", "--dir", lab, "--skip-preload", "--json"]
    words += ["--threads", min(4, len(load_cores))]
    words += ["--start-at", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start))]
    with (folder / "report.json").open("w") as out, (folder / "progress").open("w") as progress:
        load = subprocess.Popen([options.tenure, *map(str, words)], stdout=out, stderr=progress)
    while not (said := re.search(r"Measuring .* from (\S+)", (folder / "progress").read_text())):
        assert load.poll() is None, (folder / "progress").read_text()
        time.sleep(0.5)
    frozen_at = datetime.fromisoformat(said[1]).timestamp() + 12
    frozen = [host for host in hosts if host["rack"] == options.rack]
    survivors = [host for host in hosts if host not in frozen]
    time.sleep(max(0, frozen_at - 12 - time.time()))
    if options.pairs:
        for at, host in enumerate(sorted(survivors, key=lambda host: host["rack"])):
            pin(host, at * 2 // len(survivors))
    if options.nice:
        for host in survivors:
            for task in Path(f"/proc/{host['pid']}/task").iterdir():
                if (task / "comm").read_text().startswith("C2"):
                    os.setpriority(os.PRIO_PROCESS, int(task.name), options.nice)
    if options.profiler:
        time.sleep(max(0, frozen_at - 8 - time.time()))
        for host in survivors[:2]:
            jcmd = Path(f"/proc/{host['pid']}/exe").resolve().with_name("jcmd")
            command = (
                f'"start,event=cpu,interval=1ms,jfr,timeout=12,file={folder}/{host["name"]}.jfr"'
            )
            subprocess.run(
                [jcmd, str(host["pid"]), "JVMTI.agent_load", options.profiler, command], check=True
            )
    readings = []
    for step in range(-1, STEPS):
        time.sleep(max(0, frozen_at + step * STEP_SECONDS - time.time()))
        if step == 0:
            for host in frozen:
                os.kill(host["pid"], signal.SIGSTOP)
        readings.append((time.time(), threads(survivors)))
    assert load.wait() == 0, (folder / "progress").read_text()
    (folder / "frozen-at").write_text(str(frozen_at))
    show_threads(readings, len(survivors))
    show_steps(frozen_at)
    show_waits(json.loads((folder / "report.json").read_text()), frozen_at)
finally:
    if load:
        load.kill()
    for host in frozen:
        os.kill(host["pid"], signal.SIGKILL)
    os.sched_setaffinity(0, cores)
    tenure("lab", "down", "--dir", lab)
    for data in lab.glob("hosts/*/*/data"):
        shutil.rmtree(data)
