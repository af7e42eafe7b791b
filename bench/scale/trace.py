"""Follows one machine through a run: its processors, packets and disk, and its hosts' counters."""

import os
import re
import shutil
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from scale import costs
from scale.changes import sleep_until

COUNTER = re.compile(
    r'^(?:tenure_events_total\{.*event="(\w+)"|tenure_(calls_failed)_total\{).* (\S+)$',
    re.MULTILINE,
)


def seconds(hosts: Any, folder: Path, first: int, last: int) -> list[dict[str, Any]]:
    """Running totals at each second. A host has its process's CPU, and its core thread's."""
    clocks = [(Path(f"/proc/{host['pid']}"), _core_thread(host)) for host in hosts]
    rows = []
    for second in range(first, last + 1):
        sleep_until(second)
        ticks = costs.machine_ticks()
        rows.append(
            {
                "at": round(time.time(), 2),
                "busy": sum(ticks) - ticks[3] - ticks[4],
                "all": sum(ticks),
                "packets": _packets_sent(),
                "freeMiB": shutil.disk_usage(folder).free >> 20,
                "hosts": [[_ticks(process), _ticks(thread)] for process, thread in clocks],
            }
        )
    return rows


def counters(hosts: Any, moments: list[int]) -> list[dict[str, Any]]:
    """The rare paths that each host has taken by each moment; nothing if it does not answer."""
    with ThreadPoolExecutor(len(hosts) + 1) as pool:
        readings = []
        for moment in moments:
            sleep_until(moment)
            readings.append({costs.host_id(h): pool.submit(_scrape, h) for h in hosts})
        return [{host: each.result() for host, each in reading.items()} for reading in readings]


def _scrape(host: Any) -> dict[str, int]:
    counts: Counter[str] = Counter()
    with suppress(OSError), urllib.request.urlopen(f"{host['http']}/metrics", timeout=8) as page:
        for event, other, value in COUNTER.findall(page.read().decode()):
            counts[event or other] += int(float(value))
    return counts


def _core_thread(host: Any) -> Path:
    with suppress(OSError):
        for task in Path(f"/proc/{host['pid']}/task").iterdir():
            with suppress(OSError):
                if (task / "comm").read_text().startswith("core"):
                    return task
    return Path(os.devnull)


def _ticks(task: Path) -> int | None:
    try:
        return costs.cpu_ticks(task)
    except OSError:
        return None


def _packets_sent() -> int:
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().split("\n") if "Tcp:" in line
    )
    return int(values[names.index("OutSegs")])
