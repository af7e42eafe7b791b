#!/usr/bin/env python3
"""The benchmark's retirement and outage, with one cause removed at a time. See README.md."""

import argparse
import ctypes
import json
import os
import re
import shutil
import signal
import struct
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench"))

from suite import profiler, world
from suite.api import ask
from suite.bench import ROOT, Bench, Failed, Json, run
from suite.lab import Lab, classes, group
from suite.load import Load, Report, offering
from suite.machine import Machine
from suite.sections.change import (
    HEIR,
    JOINED,
    RETIRED,
    SPARE,
    STAYING,
    inherited_records,
    is_handed_over,
)
from suite.sections.costs import STATE_BYTES, objects_file

WARMUP = 25
STEADY = 12
KINDS = {"core": "core", "disk": "disk", "C1 C": "c1", "C2 C": "c2", "GC T": "gc", "G1 C": "gc"}
JIT = ("c1", "c2")


def threads(pid: int) -> list[tuple[int, str]]:
    found = []
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            found.append((int(task.name), KINDS.get((task / "comm").read_text()[:4], "other")))
        except OSError:
            continue
    return found


class Sampler(threading.Thread):
    """By second: each kind of thread's time on a processor, and its time waiting for one."""

    def __init__(self, pids: dict[int, str]) -> None:
        super().__init__(daemon=True)
        self.pids = pids
        self.seconds: dict[int, Counter[str]] = {}
        self.stopped = False

    def run(self) -> None:
        last: dict[int, tuple[int, int]] = {}
        while not self.stopped:
            time.sleep(1 - time.time() % 1)
            spent = self.seconds.setdefault(round(time.time()) - 1, Counter())
            for pid, role in self.pids.items():
                try:
                    for task, kind in threads(pid):
                        words = Path(f"/proc/{pid}/task/{task}/schedstat").read_text().split()
                        ran, waited = int(words[0]), int(words[1])
                        before = last.get(task, (ran, waited))
                        last[task] = (ran, waited)
                        kinds = [kind, *(["jit"] if kind in JIT else [])] if role != "load" else []
                        for key in ("all", f"{role} {kind}", *kinds):
                            spent[key] += ran - before[0]
                            spent[f"{key} wait"] += waited - before[1]
                except OSError:
                    continue


class Bystander(threading.Thread):
    """By second: the longest that a small step took outside Tenure, in ms."""

    def __init__(self, step: Callable[[], object]) -> None:
        super().__init__(daemon=True)
        self.step = step
        self.longest: Counter[int] = Counter()
        self.start()

    def run(self) -> None:
        while True:
            began = time.time()
            self.step()
            time.sleep(0.01)
            took = round((time.time() - began - 0.01) * 1000)
            self.longest[int(began)] = max(self.longest[int(began)], took)


def give_way(task: int, nice: int) -> None:
    """On x86 from Linux 6.12: slices of 20 ms, which any thread that wakes may cut short."""
    attributes = struct.pack("IIQiIQQQ", 48, os.SCHED_BATCH, 0, nice, 0, 20_000_000, 0, 0)
    if ctypes.CDLL(None).syscall(314, task, attributes, 0):
        raise Failed("sched_setattr was refused")


def restrain_compilers(lab: Lab, how: str) -> None:
    cores = lab.bench.machine.cores
    own = len(cores) // 4
    for host in lab.hosts():
        for task, kind in threads(host.pid):
            if (how == "idle" and kind in JIT) or (how == "idle2" and kind == "c2"):
                os.sched_setscheduler(task, os.SCHED_IDLE, os.sched_param(0))
            elif how.startswith("nice") and kind in JIT:
                give_way(task, int(how.removeprefix("nice")))
            elif how == "apart":
                os.sched_setaffinity(task, cores[:own] if kind in JIT else cores[own:])


@contextmanager
def hosts_of(tree: Path, bench: Bench, topology: Json, java: str = "") -> Iterator[Lab]:
    """Another checkout's hosts, with this one's commands and load, so that the figures compare."""
    with group(replace(bench, tree=tree.resolve()), topology, java) as lab:
        yield replace(lab, bench=bench)


def keep_cold(lab: Lab) -> None:
    """As if the page cache held only what a second brings. The hosts' mapped pages stay."""
    folders = [host.data for host in lab.hosts()]
    while True:
        for file in (file for folder in folders for file in folder.rglob("*")):
            with suppress(OSError), file.open("rb") as opened:
                os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        time.sleep(1)


def compiling(sampler: Sampler, since: int) -> str:
    """Core-seconds in the six seconds from then."""
    spent = sum((sampler.seconds.get(since + at, Counter()) for at in range(6)), Counter[str]())
    return " ".join(f"{kind} {spent[kind] / 1e9:.1f}" for kind in (*JIT, "core", "core wait"))


def unfinished_lists(lab: Lab) -> int:
    return len(ask(lab.hosts(HEIR)[0], "/v1/config/status")["unfinished"])


def storm(lab: Lab) -> None:
    """Retires the spare cluster and adds it again, 37 changes in all, as fast as they are taken."""
    began, host = time.time(), lab.hosts(HEIR)[0]
    for change in range(37):
        path, more = ("add", {}) if change % 2 else ("retire", {"heir": HEIR})
        while True:
            try:
                ask(host, f"/v1/config/{path}", {"clusters": [SPARE]} | more)
                break
            except Failed as refused:
                if "CHANGE_PENDING" not in str(refused):
                    raise
                time.sleep(0.2)
    left: list[int] = []
    print(f"37 changes took {time.time() - began:.0f} s")
    while len(left) < 18 and left[-1:] != [0]:
        left.append(unfinished_lists(lab))
        time.sleep(5)
    print("unfinished lists, every 5 s:", *left)


def act(lab: Lab, event: str) -> None:
    host = lab.hosts(HEIR)[0]
    if event in ("add", "return"):
        ask(host, "/v1/config/add", {"clusters": [SPARE if event == "add" else RETIRED]})
    elif event in ("retire", "strand"):
        change = {"clusters": [RETIRED], "heir": HEIR, "strand": event == "strand"}
        ask(host, "/v1/config/retire", change)
    elif event == "cut":
        lab.control(event, RETIRED, ",".join([*STAYING, SPARE]))
    elif event == "freeze":
        for each in lab.hosts(RETIRED):
            os.kill(each.pid, signal.SIGSTOP)
    elif event.startswith(("idle", "nice", "apart")):
        restrain_compilers(lab, event)
    elif event == "storm":
        storm(lab)
    elif event == "cold":
        threading.Thread(target=keep_cold, args=(lab,), daemon=True).start()
    elif event == "command":
        lab.control("heal")


def loads(lab: Lab, stack: ExitStack, options: argparse.Namespace) -> list[Load]:
    """The first drives the clusters that stay. The other players may have their own."""
    workload = world.workload(JOINED, options.rate) | {"objects": options.objects}
    events = {event: second for second, event in options.events}
    if "leave" not in events:
        return [stack.enter_context(offering(lab, workload, WARMUP, options.seconds))]
    preload = stack.enter_context(offering(lab, workload, 0, 1, "--preload-only"))
    preload.finish()
    start = datetime.fromtimestamp(int(time.time()) + 6, UTC).strftime("%FT%TZ")

    def offer(clusters: list[str], more: Json) -> Load:
        words = ("--skip-preload", "--start-at", start, "--clusters", ",".join(clusters))
        return stack.enter_context(offering(lab, workload | more, WARMUP, options.seconds, *words))

    others = [preload, offer([RETIRED], {"steps": [{"from": f"{events['leave']}s", "rate": 0.1}]})]
    if "arrive" in events:
        at_heir = {RETIRED: {"hosts": [host.address for host in lab.hosts(HEIR)]}}
        arrivals = {
            "clusters": workload["clusters"] | at_heir,
            "rate": 0.1,
            "steps": [{"from": f"{events['arrive']}s", "rate": options.rate}],
            "resident-share": 0,
            "objects": options.objects * 85 // 90 - 10,
        }
        others.append(offer([RETIRED], arrivals))
    return [offer(STAYING, {}), *others]


def report(load: Load, *clusters: str) -> Report:
    merge = load.lab.bench.tenure("load", "--merge", load.folder / "saved.json", "--json")
    return Report(json.loads(run([*merge, "--clusters", ",".join(clusters)])))


def longest_stalls(lab: Lab) -> dict[tuple[int, str], int]:
    """By second, in the clusters that stay. Turns and syncs are logged only with stalls.patch."""
    longest: dict[tuple[int, str], int] = {}
    for host in lab.hosts():
        if host.cluster in STAYING:
            pauses = (lab.bench.scratch / f"pauses-{host.pid}").read_text()
            log = (host.data.parent / "host.log").read_text()
            for at, kind, ms in [
                *re.findall(r"\[(\d+)ms\] (Safepoint).*Total: (\d+)\d{6} ns", pauses),
                *re.findall(r"STALL (\d+) (\w+) (\d+)", log),
            ]:
                key = (int(at) // 1000, kind)
                longest[key] = max(longest.get(key, 0), int(ms))
    return longest


def follow_handover(lab: Lab, load: Load) -> list[str]:
    """Every five seconds, how many records a second the heir took. A star marks the end."""
    rates, before = [], inherited_records(lab)
    while time.time() + 5 < load.start() + load.seconds and "*" not in rates:
        time.sleep(5)
        now = inherited_records(lab)
        rates.append(str((now - before) // 5))
        before = now
        if is_handed_over(lab):
            rates.append("*")
    return rates


def store(lab: Lab, cluster: str, count: int, state_bytes: int) -> None:
    """Objects of players who are away."""
    if count:
        file = objects_file(lab.bench, cluster, count, state_bytes)
        words = ["--rate", "1000000", "--host", lab.hosts(cluster)[0].http]
        run(lab.bench.tenure("import", "inventory", file, *words))
        file.unlink()


def profile(lab: Lab) -> None:
    """One host of each cluster for its time, and another for its garbage."""
    for cluster in (HEIR, RETIRED, JOINED[0]):
        events = {"cpu": "event=cpu,interval=500us", "alloc": "event=alloc"}
        for host, (kind, event) in zip(lab.hosts(cluster), events.items(), strict=False):
            words = (lab.bench, [host.pid], f"{cluster}-{kind}", event, 15)
            threading.Thread(target=profiler.sample, args=words).start()


def play(bench: Bench, options: argparse.Namespace) -> None:
    adds = any(event == "add" for _, event in options.events)
    topology = world.topology(bench, [*JOINED, SPARE]) | {
        "joined": JOINED if adds else [*JOINED, SPARE],
        "shards": options.shards,
        "clusters": {cluster: {"hosts": options.hosts} for cluster in [*JOINED, SPARE]},
        "classes": classes(replicas=options.hosts),
    }
    if options.quota:
        names = [f"{c}/h{n + 1}" for c in topology["clusters"] for n in range(options.hosts)]
        topology["hosts"] = {name: {"quota": options.quota} for name in names}
    java = f"-Xlog:safepoint:file={bench.scratch}/pauses-%p:timemillis {options.java}"
    with hosts_of(options.tree, bench, topology, java) as lab, ExitStack() as stack:
        store(lab, RETIRED, options.stored, STATE_BYTES)
        store(lab, JOINED[0], options.names, 0)
        for cluster in STAYING:
            store(lab, cluster, options.others, STATE_BYTES)
        load, *others = loads(lab, stack, options)
        roles = {HEIR: "heir", RETIRED: "gone", SPARE: "spare"}
        pids = {host.pid: roles.get(host.cluster, "rest") for host in lab.hosts()}
        start = int(load.start())
        sampler = Sampler(pids | {load.process.pid: "load"})
        sampler.start()
        page = os.open(bench.scratch / "page", os.O_CREAT | os.O_WRONLY | os.O_DSYNC)
        bystanders = [Bystander(lambda: os.pwrite(page, bytes(4096), 0)), Bystander(lambda: None)]
        for second, event in options.events:
            load.wait_until(second)
            act(lab, event)
        if options.profile:
            profile(lab)
        inherited = follow_handover(lab, load)
        if any(each.process.wait() for each in [load, *others]):
            raise Failed(f"a load failed; see {bench.scratch}")
        sampler.stopped = True
        print(f"hosts' CPU in all: {lab.cpu_seconds():.0f} s")
        stalls = longest_stalls(lab)
    run(bench.tenure("check", *(each.folder / "history.jsonl" for each in [load, *others])))
    rest = [cluster for cluster in STAYING if cluster != HEIR]
    reports = [report(load, *clusters) for clusters in (STAYING, [HEIR], rest)]
    steady = [each.typical_5s(before=start + STEADY) for each in reports]
    print("steady p99 of all, heir, rest:", *(f"{each:.1f}" for each in steady), "start", start)
    marks = [(0, "nothing"), *(each for each in options.events if each[0] >= STEADY)]
    for (since, event), (until, _) in zip(marks, [*marks[1:], (options.seconds, "")], strict=True):
        if until > since:
            worst = [each.worst_5s(start + since, start + until) for each in reports]
            print(event, *(f"{w / s:.2f}" for w, s in zip(worst, steady, strict=True)), end="; ")
            print(f"{worst[0]:.1f} ms;", compiling(sampler, start + since))
    print("inherited a second:", *inherited, "; refused", reports[0].refused)
    columns = ["all", "jit", "core", "heir core", "load other", "core wait"]
    print(f"second, p99 of heir, rest | tenths of a core: {', '.join(columns)} | pause, turn, sync")
    print("| a bystander's sync, and its waking")
    for second in range(start + STEADY - 3, start + options.seconds):
        if second - start > 30 and (second - start) % options.every:
            continue
        spent = sampler.seconds.get(second, Counter())
        points = [each.seconds(second, second + 1) for each in reports[1:]]
        print(
            second - start,
            *(round(point[0]["localP99Ms"]) for point in points if point),
            "|",
            *(round(spent[column] / 1e8) for column in columns),
            "|",
            *(stalls.get((second, kind), 0) for kind in ("Safepoint", "turn", "sync")),
            "|",
            *(each.longest[second] for each in bystanders),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("seconds", type=int)
    add("events", nargs="*", type=lambda it: (int(it.split(":")[0]), it.split(":")[1]))
    add("--java", default="", help="options for the hosts")
    add("--hosts", type=int, default=3, help="in each cluster, and replicas")
    add("--rate", type=int, default=3_000)
    add("--objects", type=int, default=60_000)
    add("--shards", type=int, default=1_024)
    add("--stored", type=int, default=0, help="idle objects in the cluster that is retired")
    add("--others", type=int, default=0, help="and in each cluster that stays")
    add("--quota", help="each host's disk, such as 512MiB")
    add("--names", type=int, default=0, help="empty ones elsewhere, for their directory entries")
    add("--profile", action="store_true", help="sample the last event into target/profile")
    add("--every", type=int, default=1, help="after 30 s, show one second in so many")
    add("--tree", type=Path, default=ROOT, help="measure another checkout's hosts")
    add("--dir", default="/var/tmp")
    add("--keep", action="store_true", help="leave the logs")
    options = parser.parse_args()
    os.environ["JAVA_HOME"] = java_home = run([ROOT / "bin/find-jdk"]).strip()
    scratch = Path(tempfile.mkdtemp(prefix="tenure-causes-", dir=options.dir))
    play(Bench(ROOT, scratch, True, Machine.here(), Path(java_home)), options)
    if not options.keep:
        shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
