"""Small changes to large states. Bytes are the kernel's count for each socket."""

import os
import random
import re
import statistics
import subprocess
import time
import uuid
from collections import Counter
from pathlib import Path

from calls.clients import Client, hosts_of, must

SOCKET = re.compile(r":(\d+) +\S+:(\d+) +users:.*?pid=(\d+).*\n.*?bytes_sent:(\d+)")


def traffic(lab: Path) -> Counter[str]:
    listed = subprocess.run(["ss", "-tinpH"], check=True, capture_output=True, text=True).stdout
    clusters = {str(host["pid"]): host["cluster"] for host in hosts_of(lab)}
    ends = {(own, peer): (pid, int(sent)) for own, peer, pid, sent in SOCKET.findall(listed)}
    total: Counter[str] = Counter()
    for (own, peer), (pid, sent) in ends.items():
        receiver = clusters.get(ends.get((peer, own), ("", 0))[0])
        if receiver and pid not in clusters:
            total["client"] += sent
        elif receiver and receiver != clusters[pid]:
            total["regions"] += sent
    return total


def cpu_seconds(lab: Path) -> float:
    stats = (Path(f"/proc/{host['pid']}/stat").read_text().split() for host in hosts_of(lab))
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def saves(lab: Path, client: Client, kind: str, size: int, count: int, alike: bool) -> str:
    """Each changes eight bytes, or else all. The figures include the hosts' idle talk."""
    name, state, waits = uuid.uuid4().hex, random.randbytes(size // 2).hex(), []
    must(client, "activate", kind, name, "fail", "create")
    must(client, "write", name, state)
    before, cpu = traffic(lab), cpu_seconds(lab)
    for _ in range(count):
        at = random.randrange(size - 8)
        changed = random.randbytes(4 if alike else size // 2).hex()
        state = state[:at] + changed + state[at + 8 :] if alike else changed
        began = time.perf_counter()
        must(client, "write", name, state)
        waits.append(time.perf_counter() - began)
    sent, cpu = traffic(lab) - before, cpu_seconds(lab) - cpu
    must(client, "release", name)
    if must(client, "activate", kind, name, "fail") != f"{count + 1} {state}":
        raise SystemExit(f"{name} is not as it was saved")
    return (
        f"{sent['client'] / count / 1000:.2f} kB from the client,"
        f" {sent['regions'] / count / 1000:.2f} kB between regions,"
        f" median {1000 * statistics.median(waits):.1f} ms, hosts' CPU {1000 * cpu / count:.1f} ms"
    )
