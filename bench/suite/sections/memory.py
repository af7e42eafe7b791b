"""What an idle replica costs in memory."""

import re

from suite.bench import Bench, Failed, Json, run
from suite.lab import Lab, three_servers
from suite.load import preload

FEW = 100_000
MANY = 700_000


def measure(bench: Bench) -> Json:
    """The growth of a host's live heap and native buffers, with more state than heap."""
    with three_servers(bench, "-XX:NativeMemoryTracking=summary -Xmx384m") as lab:
        few, many = (_bytes_with(lab, objects) for objects in (FEW, MANY))
    per_name = (many - few) / (MANY - FEW)
    # In a group of one cluster, each host also has a replica of each name's directory entry.
    return {"bytesPerReplica": per_name / 2, "bytesPerNamedObject": per_name}


def _bytes_with(lab: Lab, objects: int) -> int:
    preload(lab, {"mode": "cycles", "objects": objects})
    live = _ask(lab, "GC.class_histogram", r"Total +\d+ +(\d+)")
    buffers = _ask(lab, "VM.native_memory scale=B", r"Other \(reserved=\d+, committed=(\d+)")
    return live + buffers


def _ask(lab: Lab, question: str, pattern: str) -> int:
    printed = run([lab.bench.java_home / "bin/jcmd", lab.hosts()[0].pid, *question.split()])
    found = re.search(pattern, printed)
    if found is None:
        raise Failed(f"jcmd {question} printed:\n{printed[-500:]}")
    return int(found[1])
