"""What a machine's hosts cost, from Linux's /proc, and what their logs say."""

import os
import re
import time
from datetime import datetime
from pathlib import Path
from typing import Any

CHANGE = re.compile(r"^(\S+) .* configuration (\d+)(:| is settled)", re.MULTILINE)
BLAME = re.compile(r"^(\S+) .* Replacing ", re.MULTILINE)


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


def read_log(host: Any) -> dict[str, Any]:
    """When it had each version, knew it to be settled, and had another host replaced."""
    text = (Path(host["data"]).parent / "host.log").read_text(errors="replace")
    seen: dict[str, Any] = {"had": {}, "settled": {}}
    for stamp, version, kind in CHANGE.findall(text):
        seen["had" if kind == ":" else "settled"].setdefault(version, _time(stamp))
    return seen | {
        "id": host_id(host),
        "running": running(host),
        "replaced": [_time(stamp) for stamp in BLAME.findall(text)],
    }


def _time(stamp: str) -> float:
    return datetime.fromisoformat(stamp).timestamp()


def _proc(host: Any, name: str) -> str:
    return Path(f"/proc/{host['pid']}/{name}").read_text()


def _cpu_seconds(host: Any) -> float:
    return cpu_ticks(Path(f"/proc/{host['pid']}")) / os.sysconf("SC_CLK_TCK")


def cpu_ticks(task: Path) -> int:
    fields = (task / "stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) + int(fields[12])


def machine_ticks() -> list[int]:
    return [int(count) for count in Path("/proc/stat").read_text().split()[1:9]]
