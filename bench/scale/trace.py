"""Follows one machine through a run: its processors, packets and disk, and its hosts' counters."""

import os
import re
import shutil
import time
import urllib.request
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from itertools import pairwise
from pathlib import Path
from typing import Any

from scale import costs
from scale.changes import ask, sleep_until
from scale.plan import Play
from suite import profiler

COUNTER = re.compile(
    r'^(?:tenure_events_total\{.*event="(\w+)"|tenure_(calls|calls_failed)_total\{).* (\S+)$',
    re.MULTILINE,
)
PRIMARIES = re.compile(r"^tenure_primaries\{.* (\S+)$", re.MULTILINE)
WAITS = re.compile(
    r"^tenure_(activation|write|sync|signature)_seconds_(?:bucket|sum)\{(.*)\} (\S+)$", re.MULTILINE
)
LEVEL = re.compile(
    r"^tenure_(lag_seconds|replicas|objects|object_bytes|disk_live_bytes|controller_leading)"
    r"\{.* (\S+)$",
    re.MULTILINE,
)
SLOW_CALL = ("endedMs", "call", "totalMs", "queuedMs", "routingMs", "stage", "stageMs", "awaited")
SLOW_CALLS_KEPT = 10
REFILL_SECONDS = 6
PROFILE_SECONDS = 8
FRAMES_KEPT = 16


def follow(hosts: Any, folder: Path, play: Play, plan: Any) -> dict[str, Any]:
    span = range(play.time_of(0), play.time_of(play.seconds) + 1)
    with ThreadPoolExecutor(3 * len(hosts) + 1) as pool:
        readings = {costs.host_id(host): pool.submit(_readings, host, play) for host in hosts}
        refills = {costs.host_id(host): pool.submit(_refill, host, play) for host in hosts}
        # Counting the shards of hundreds of hosts is work in itself.
        polls = span[:: 2 * (1 + len(plan["hosts"]) // 1000)]
        shards = {
            host["cluster"]: pool.submit(_shards, host, polls)
            for host in hosts
            if host["http"] == f"http://{plan['http'][host['cluster']]['r1']}"
        }
        return {
            "seconds": [_machine(folder, second) for second in span if second > time.time() - 1],
            "hosts": {host: each.result() for host, each in readings.items()},
            "refills": {host: each.result() for host, each in refills.items()},
            "shards": {cluster: each.result() for cluster, each in shards.items()},
        }


def profile(host: Any) -> dict[str, int]:
    """Each stack's thread and innermost frames, with its CPU in ms."""
    library, file = Path(os.environ["ASYNC_PROFILER"]), Path(host["data"]).with_name("stacks")
    whole = profiler.attach(library, host["pid"], "event=cpu,interval=5ms", PROFILE_SECONDS, file)
    kept: Counter[str] = Counter()
    for stack, nanos in whole.items():
        thread, *frames = stack.split(";")
        kernel = [frame for frame in frames if frame.endswith("_[k]")]
        own = frames[: len(frames) - len(kernel)]
        kept[";".join([thread, *own[-FRAMES_KEPT:], *kernel[-1:]])] += nanos // 1_000_000
    return dict(sorted(kept.items()))


def _machine(folder: Path, second: int) -> dict[str, Any]:
    """Running totals."""
    sleep_until(second)
    ticks = costs.machine_ticks()
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().split("\n") if "Tcp:" in line
    )
    disks = [path.read_text().split() for path in Path("/sys/block").glob("[sv]d*/stat")]
    return {
        "writes": sum(int(disk[4]) for disk in disks),
        "writingMs": sum(int(disk[7]) for disk in disks),
        "at": round(time.time(), 2),
        "busy": sum(ticks) - ticks[3] - ticks[4],
        "stolen": ticks[7],
        "all": sum(ticks),
        "packets": int(values[names.index("OutSegs")]),
        "resent": int(values[names.index("RetransSegs")]),
        "freeMiB": shutil.disk_usage(folder).free >> 20,
    }


def _readings(host: Any, play: Play) -> list[dict[str, Any]]:
    """Running totals at each bound of a phase. They are empty if the host is gone or silent."""
    with ThreadPoolExecutor(4) as pool:
        readings = []
        bounds = play.phase_bounds()
        for before, second in pairwise([bounds[0] - 1, *bounds]):
            # A second early, so that reading them is not part of what follows an event.
            sleep_until(play.time_of(second) - 1)
            readings.append(pool.submit(read, host, second - before))
        return [each.result() for each in readings]


def read(host: Any, seconds: int) -> dict[str, Any]:
    threads: Counter[str] = Counter()
    counts: Counter[str] = Counter()
    runs: Counter[str] = Counter()
    waited: Counter[str] = Counter()
    sizes = {}
    levels: dict[str, float] = {}
    waits: dict[str, dict[str, float]] = defaultdict(dict)
    slowest = []
    process = Path(f"/proc/{host['pid']}")
    with suppress(OSError, HTTPException):
        threads["process"] = costs.cpu_ticks(process)
        for task in (process / "task").iterdir():
            with suppress(OSError):
                name = re.sub(r"[-#\d\s]+$", "", (task / "comm").read_text())
                threads[name] += costs.cpu_ticks(task)
                _, waited_nanos, times = (task / "schedstat").read_text().split()
                runs[name] += int(times)
                waited[name] += int(waited_nanos) // 1_000_000
        pages = int((process / "statm").read_text().split()[1])
        sizes["residentMiB"] = pages * os.sysconf("SC_PAGESIZE") >> 20
        sizes["descriptors"] = len(os.listdir(process / "fd"))
        text = _metrics(host)
        for event, other, value in COUNTER.findall(text):
            counts[event or other] += int(float(value))
        sizes["primaries"] = sum(int(float(value)) for value in PRIMARIES.findall(text))
        levels = _levels(text)
        for name, labels, value in WAITS.findall(text):
            label = dict(re.findall(r'(\w+)="([^"]*)"', labels))
            if float(value):
                waits[label.get("kind", name)][label.get("le", "sum")] = round(float(value), 2)
        calls = ask(f"{host['http']}/v1/top?seconds={seconds}", timeout=3).get("slowest", [])
        slowest = [[_short(call[key]) for key in SLOW_CALL] for call in calls[:SLOW_CALLS_KEPT]]
        sizes["diskMiB"] = sum(file.stat().st_size for file in Path(host["data"]).rglob("*")) >> 20
    return {
        "threads": threads,
        "runs": runs,
        "waitedMs": waited,
        "counts": counts,
        "sizes": sizes,
        "levels": levels,
        "waits": waits,
        "slowest": slowest,
    }


def _refill(host: Any, play: Play) -> list[tuple[int, int, int]]:
    """Its replicas and their MiB, after its cluster has lost a rack. A leader is left alone."""
    struck = (
        event.second
        for event in play.events
        if event.loses_racks() and f"{host['cluster']}/r" in event.what and not event.names(host)
    )
    rows = []
    for second in range(next(struck, play.seconds + 2) - 2, play.seconds, REFILL_SECONDS):
        if (at := play.time_of(second)) > time.time() - 1:
            sleep_until(at)
            with suppress(OSError, HTTPException):
                levels = _levels(_metrics(host))
                if levels["controller_leading"]:
                    break
                rows.append((at, int(levels["replicas"]), int(levels["disk_live_bytes"]) >> 20))
    return rows


def _metrics(host: Any) -> str:
    with urllib.request.urlopen(f"{host['http']}/metrics", timeout=8) as page:
        return str(page.read().decode())


def _levels(metrics: str) -> dict[str, float]:
    levels: dict[str, float] = defaultdict(float)
    for name, value in LEVEL.findall(metrics):
        levels[name] += float(value)
    return levels


def _short(value: Any) -> Any:
    return round(value) if isinstance(value, float) else value


def _shards(host: Any, span: range) -> list[dict[str, int]]:
    """The state of its cluster's shards, in each second that the leader tells it."""
    rows = []
    for second in (each for each in span if each > time.time() - 1):
        sleep_until(second)
        status = ask(f"{host['http']}/v1/repair", timeout=8)
        if classes := status.get("classes"):
            rows.append(
                {
                    "at": second,
                    "shards": sum(each["shards"] for each in classes),
                    "short": sum(each["underReplicated"] for each in classes),
                    "astray": sum(each["shards"] - each["conforming"] for each in classes),
                    "lone": status["shardsAtOneCopy"],
                    "unavailable": status["unavailableShards"],
                    "backlog": status["replicasToCopy"],
                    "aside": len(status["sick"]),
                }
            )
    return rows
