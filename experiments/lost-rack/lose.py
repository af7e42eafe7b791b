#!/usr/bin/env python3
"""Freezes and kills racks of a lab under load, and shows where each failover's time goes.

Each rack is pinned to a core, as on a machine of its own, so a lost rack's core helps nobody. The
load has the rest.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.request
from collections import Counter
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

import steps

STEP_SECONDS = 0.25
STEPS = 16

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("tenure", help="the command of the build to try")
parser.add_argument("folder", type=Path, help="emptied first")
parser.add_argument("faults", nargs="+", help="freeze or kill, or either with -leader")
parser.add_argument("--hosts", type=int, default=6)
parser.add_argument("--racks", type=int, default=6)
parser.add_argument("--shards", type=int, default=128)
parser.add_argument("--rate", type=int, default=3000, help="activations a second")
parser.add_argument("--warm", type=int, default=70, help="seconds of load before the first fault")
parser.add_argument("--gap", type=int, default=35, help="seconds between faults")
parser.add_argument("--far", action="store_true", help="adds a cluster for standbys and roamers")
parser.add_argument("--java", default="", help="more options for the hosts")
parser.add_argument("--unprivileged", action="store_true", help="no thread may go first")
parser.add_argument("--profiler", help="async-profiler's library, to record the first fault")
options = parser.parse_args()
folder = options.folder
lab = folder / "lab"
cores = sorted(os.sched_getaffinity(0))


def tenure(*words: object) -> None:
    command = ["setpriv", "--bounding-set=-sys_nice"] if options.unprivileged else []
    command += [options.tenure, *map(str, words)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def get(host: Any, path: str) -> Any:
    with urllib.request.urlopen(host["http"] + path, timeout=10) as answer:
        return json.load(answer)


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
    for name in ["core", "control", "disk", "C2 CompilerThre", "C1 CompilerThre"]:
        for kind in (0, 1) if name in ("core", "control") else (0,):
            shares = [
                (b[kind][name] - a[kind][name]) / 1e7 / (tb - ta) / survivors
                for (ta, a), (tb, b) in pairwise(readings)
            ]
            print(f"{name[:10]:10} {['runs', 'waits'][kind]:5}", *(f"{s:3.0f}" for s in shares))


def profile(host: Any) -> None:
    jcmd = Path(f"/proc/{host['pid']}/exe").resolve().with_name("jcmd")
    order = f'"start,event=cpu,interval=2ms,jfr,timeout=20,file={folder}/{host["name"]}.jfr"'
    command = [jcmd, str(host["pid"]), "JVMTI.agent_load", options.profiler, order]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def strike(fault: str, at: float, alive: list[Any]) -> Any:
    """A frozen rack is thawed once the readings are taken."""
    time.sleep(max(0, at - 3 - time.time()))
    clusters = get(alive[0], "/v1/status")["clusters"]
    leader = next(each["leader"] for each in clusters if each["name"] == "use")
    leads = next(host["rack"] for host in alive if host["name"] == leader)
    racks = [host["rack"] for host in alive if (host["rack"] == leads) == ("leader" in fault)]
    lost = [host for host in alive if host["rack"] == racks[int(at) % len(racks)]]
    survivors = [host for host in alive if host not in lost]
    readings = []
    for step in range(-1, STEPS):
        time.sleep(max(0, at + step * STEP_SECONDS - time.time()))
        if step == 0:
            for host in lost:
                os.kill(host["pid"], signal.SIGKILL if "kill" in fault else signal.SIGSTOP)
        readings.append((time.time(), threads(survivors)))
    if "kill" in fault:
        alive[:] = survivors
    else:
        time.sleep(2)
        for host in lost:
            os.kill(host["pid"], signal.SIGCONT)
    return f"{fault} of {[host['name'] for host in lost]} at {at}", at, readings, len(survivors)


shutil.rmtree(folder, ignore_errors=True)
folder.mkdir(parents=True)
rules = {"replicas": 3, "survive": "rack", "rules": ["at most 1 per rack"]}
warmed = ["-XX:+UnlockExperimentalVMOptions", "-XX:+AOTCompileEagerly"]
topology: Any = {
    "clusters": {"use": {"hosts": options.hosts, "racks": options.racks, "shards": options.shards}},
    "joined": ["use"],
    "classes": {"inventory": rules, "escrow": rules},
    "frozen-disk-readings": True,
    "heap": "1GiB",
    "java-options": ["-XX:ActiveProcessorCount=2", *warmed, *options.java.split()],
}
workload: Any = {
    "objects": 20 * options.rate,
    "rate": options.rate,
    "warmup": f"{options.warm - 10}s",
    "duration": f"{options.gap * (len(options.faults) - 1) + 24}s",
}
if options.far:
    topology["clusters"]["usc"] = {"hosts": 3, "racks": 3, "shards": options.shards}
    topology["classes"]["escrow"] = {**rules, "survive": "cluster"}
    topology |= {"joined": ["use", "usc"], "rtt": "azure"}
    workload["clusters"] = {"use": {"share": 75}, "usc": {"share": 25}}
(folder / "lab.json").write_text(json.dumps(topology))
(folder / "load.json").write_text(json.dumps(workload))
hosts, load = [], None
try:
    tenure("lab", "up", folder / "lab.json", "--dir", lab, "--timeout", "3m")
    hosts = json.loads((lab / "hosts.json").read_text())
    tenure("load", folder / "load.json", "--dir", lab, "--import")
    for host in hosts:
        own = str(cores[int(host["rack"][1:]) - 1 if host["cluster"] == "use" else options.racks])
        subprocess.run(["taskset", "-acp", own, str(host["pid"])], check=False, capture_output=True)
    os.sched_setaffinity(0, cores[options.racks + options.far :])
    words = ["load", folder / "load.json", "--dir", lab, "--skip-preload", "--json"]
    with (folder / "report.json").open("w") as out, (folder / "load.log").open("w") as progress:
        load = subprocess.Popen([options.tenure, *map(str, words)], stdout=out, stderr=progress)
    while not (said := re.search(r"Measuring .* from (\S+)", (folder / "load.log").read_text())):
        assert load.poll() is None, (folder / "load.log").read_text()
        time.sleep(0.5)
    first = datetime.fromisoformat(said[1]).timestamp() + 10
    alive = [host for host in hosts if host["cluster"] == "use"]
    time.sleep(max(0, first - 12 - time.time()))
    for host in hosts if options.profiler else []:
        profile(host)
    struck = [
        strike(each, first + at * options.gap, alive) for at, each in enumerate(options.faults)
    ]
    assert load.wait() == 0, (folder / "load.log").read_text()[-2000:]
    report = json.loads((folder / "report.json").read_text())
    for title, at, readings, survivors in struck:
        print("\n==", title)
        show_threads(readings, survivors)
        steps.show([*lab.glob("hosts/*/*/host.log"), folder / "load.log"], at * 1000)
        near = [each for each in report["series"] if -7 <= each["epochSecond"] - at < 6]
        print("local p99 of 5 s, from 7 s before:", [round(s["localP99Next5sMs"]) for s in near])
        print("refused:", sum(each["refused"] for each in near))
    longest = {name: round(wait["maxMs"]) for name, wait in report["total"]["waits"].items()}
    print("longest", longest)
    lapses = sum(get(host, "/v1/counters").get("host_inactive", 0) for host in alive)
    print("leases lost, the frozen hosts' included:", lapses)
finally:
    if load:
        load.kill()
    for host in hosts:
        subprocess.run(["kill", "-KILL", str(host["pid"])], check=False, capture_output=True)
    os.sched_setaffinity(0, cores)
    tenure("lab", "down", "--dir", lab)
    for data in lab.glob("hosts/*/*/data"):
        shutil.rmtree(data, ignore_errors=True)
