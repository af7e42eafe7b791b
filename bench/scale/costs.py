"""What a machine's hosts cost, from Linux's /proc."""

import os
import time
from pathlib import Path
from typing import Any


def host_id(host: Any) -> str:
    return f"{host['cluster']}/{host['name']}"


def running(host: Any) -> bool:
    """False too if another program has been given its pid."""
    try:
        words = Path(f"/proc/{host['pid']}/cmdline").read_bytes()
    except OSError:
        return False
    return os.fsencode(Path(host["data"]).parent) + b"/" in words


def measure(hosts: Any, seconds: int) -> dict[str, Any]:
    before = {host["pid"]: _cpu_seconds(host) for host in hosts if running(host)}
    ticks = machine_ticks()
    time.sleep(seconds)
    spent = [now - then for now, then in zip(machine_ticks(), ticks, strict=True)]
    measured = [
        {
            "cluster": host["cluster"],
            "corePercent": 100 * (_cpu_seconds(host) - before[host["pid"]]) / seconds,
            "residentMiB": int(_proc(host, "statm").split()[1]) * os.sysconf("SC_PAGESIZE") >> 20,
            "descriptors": len(os.listdir(f"/proc/{host['pid']}/fd")),
        }
        for host in hosts
        if host["pid"] in before and running(host)
    ]
    return {"busyPercent": 100 - 100 * (spent[3] + spent[4]) / sum(spent), "hosts": measured}


def _proc(host: Any, name: str) -> str:
    return Path(f"/proc/{host['pid']}/{name}").read_text()


def _cpu_seconds(host: Any) -> float:
    return cpu_ticks(Path(f"/proc/{host['pid']}")) / os.sysconf("SC_CLK_TCK")


def cpu_ticks(task: Path) -> int:
    fields = (task / "stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) + int(fields[12])


def machine_ticks() -> list[int]:
    return [int(count) for count in Path("/proc/stat").read_text().split()[1:9]]
