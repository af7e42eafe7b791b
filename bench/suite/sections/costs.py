"""What bulk work costs the hosts, with no clients beside it."""

import json
import os
import time
from collections import Counter
from hashlib import sha256
from pathlib import Path

from suite import world
from suite.api import ask
from suite.bench import Bench, Failed, Json, wait_for
from suite.lab import Lab, group
from suite.load import preload
from suite.sections.change import HEIR, JOINED, RETIRED, SPARE, inherited_records, is_handed_over

CLUSTERS = [*JOINED, SPARE]
OBJECTS = int(os.environ.get("TENURE_BENCH_OBJECTS", "300000"))
IDLE_SECONDS = 5
LIMIT_SECONDS = 900
THREADS = {"core": "core", "C1 Comp": "compilers", "C2 Comp": "compilers", "disk": "disk"}


def retirement(bench: Bench) -> Json:
    """The CPU that it takes to retire one of six clusters. TENURE_BENCH_OBJECTS sets their size."""
    homes = {cluster: {"share": 1} for cluster in CLUSTERS}
    with group(bench, world.topology(bench, CLUSTERS)) as lab:
        preload(lab, {"clusters": homes, "rate": 1000, "objects": OBJECTS})
        contents = _contents(lab)
        figures = cost_of_retiring(lab, RETIRED)
        if _contents(lab) != contents:
            raise Failed("WRONG: the objects are not as they were before the retirement")
        return figures


def cost_of_retiring(lab: Lab, cluster: str) -> Json:
    """Until every list is finished, less what the hosts use when idle."""
    time.sleep(IDLE_SECONDS)
    quiet = cpu_by_thread(lab)
    time.sleep(IDLE_SECONDS)
    before = cpu_by_thread(lab)
    began = time.monotonic()
    ask(lab.hosts(HEIR)[0], "/v1/config/retire", {"clusters": [cluster], "heir": HEIR})
    wait_for("the handover", lambda: is_handed_over(lab), LIMIT_SECONDS, every=0.25)
    seconds = time.monotonic() - began
    used = cpu_by_thread(lab) - before
    idle = {kind: (before[kind] - quiet[kind]) * seconds / IDLE_SECONDS for kind in used}
    return {
        "handoverSeconds": seconds,
        "inheritedRecords": inherited_records(lab),
        "cpuSeconds": {kind: (used[kind] - idle[kind]) / 1e9 for kind in used},
        "idleCpuSeconds": idle["all"] / 1e9,
    }


def cpu_by_thread(lab: Lab) -> Counter[str]:
    """In nanoseconds. Threads that have ended count only under `all`."""
    used = Counter({"all": int(lab.cpu_seconds() * 1e9)})
    for host in lab.hosts():
        for task in Path(f"/proc/{host.pid}/task").iterdir():
            try:
                name = (task / "comm").read_text()
                nanos = int((task / "schedstat").read_text().split()[0])
            except OSError:
                continue
            for prefix, kind in THREADS.items():
                if name.startswith(prefix):
                    used[kind] += nanos
    return used


def _contents(lab: Lab) -> int:
    """A checksum of every inventory's id and state, in any order."""
    file = lab.bench.new_path("export.jsonl")
    lab.command("export", "inventory", file)
    with file.open() as lines:
        digests = (sha256((o["id"] + o["state"]).encode()) for o in map(json.loads, lines))
        checksum = sum(int(digest.hexdigest(), 16) for digest in digests)
    file.unlink()
    return checksum
