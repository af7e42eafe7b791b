"""Follows one machine through a run: its processors, packets and disk, and its hosts' counters."""

import os
import re
import shutil
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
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
PROFILE_SECONDS = 8
FRAMES_KEPT = 16


def follow(hosts: Any, folder: Path, play: Play, plan: Any) -> dict[str, Any]:
    span = range(play.time_of(0), play.time_of(play.seconds) + 1)
    with ThreadPoolExecutor(2 * len(hosts) + 1) as pool:
        readings = {costs.host_id(host): pool.submit(_readings, host, play) for host in hosts}
        # Counting the shards of hundreds of hosts is work in itself.
        polls = span[:: 1 + len(plan["hosts"]) // 1000]
        shards = {
            host["cluster"]: pool.submit(_shards, host, polls)
            for host in hosts
            if host["http"] == f"http://{plan['http'][host['cluster']]['r1']}"
        }
        return {
            "seconds": [_machine(folder, second) for second in span if second > time.time() - 1],
            "hosts": {host: each.result() for host, each in readings.items()},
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
        for second in play.phase_bounds():
            # A second early, so that reading them is not part of what follows an event.
            sleep_until(play.time_of(second) - 1)
            readings.append(pool.submit(read, host))
        return [each.result() for each in readings]


def read(host: Any) -> dict[str, Any]:
    threads: Counter[str] = Counter()
    counts: Counter[str] = Counter()
    runs: Counter[str] = Counter()
    waited: Counter[str] = Counter()
    sizes = {}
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
        with urllib.request.urlopen(f"{host['http']}/metrics", timeout=8) as page:
            text = page.read().decode()
        for event, other, value in COUNTER.findall(text):
            counts[event or other] += int(float(value))
        sizes["primaries"] = sum(int(float(value)) for value in PRIMARIES.findall(text))
        sizes["diskMiB"] = sum(file.stat().st_size for file in Path(host["data"]).rglob("*")) >> 20
    return {"threads": threads, "runs": runs, "waitedMs": waited, "counts": counts, "sizes": sizes}


def _shards(host: Any, span: range) -> list[dict[str, int]]:
    """The state of its cluster's shards, in each second that the leader tells it."""
    rows = []
    for second in (each for each in span if each > time.time() - 1):
        sleep_until(second)
        status = ask(f"{host['http']}/v1/repair", timeout=3)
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
