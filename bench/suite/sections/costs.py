"""What bulk work costs the hosts, with no clients beside it."""

import base64
import json
import os
import random
import time
from collections.abc import Callable
from pathlib import Path
from zlib import crc32

from suite import world
from suite.api import ask
from suite.bench import Bench, Failed, Json, run, timed, wait_for
from suite.lab import Lab, classes, group
from suite.sections.change import HEIR, JOINED, SPARE, inherited_records, is_handed_over
from suite.usage import cpu_by_thread

CLUSTERS = [*JOINED, SPARE]
# It keeps most of the directory's slots, and so about seven names for each of its objects.
RETIRED = "swe"
STAYING = [cluster for cluster in CLUSTERS if cluster != RETIRED]
OBJECTS = int(os.environ.get("TENURE_BENCH_OBJECTS", "300000"))
STATE_BYTES = 3_100
OTHERS_FOR_EACH = 6.5
# A cluster of 6.4 million objects has about this many in each of its 1,024 shards.
OBJECTS_IN_A_SHARD = 6_250
IDLE_SECONDS = 4
LIMIT_SECONDS = 900


def retirement(bench: Bench) -> Json:
    """The CPU to retire one of six clusters, of 300,000 objects or TENURE_BENCH_OBJECTS."""
    inventory = classes()["inventory"]
    topology = world.topology(bench, CLUSTERS) | {
        "classes": {"inventory": inventory, "others": inventory},
        "shards": max(1, OBJECTS // OBJECTS_IN_A_SHARD),
    }
    others = int(OBJECTS * OTHERS_FOR_EACH / len(STAYING))
    # Only the names of the other clusters' objects take part, so their states are empty.
    files = {cluster: objects_file(bench, cluster, others, 0) for cluster in STAYING}
    files[RETIRED] = objects_file(bench, RETIRED, OBJECTS, STATE_BYTES)
    with group(bench, topology) as lab:
        loading = timed(lambda: _import(lab, files))
        figures = cost(lab, lambda: _retire(lab))
        counters = [ask(host, "/v1/counters") for host in lab.hosts()]
        figures |= {
            "importSeconds": loading,
            "inheritedRecords": inherited_records(lab),
            "shippedNames": sum(each.get("directory_entry_shipped", 0) for each in counters),
        }
        for host in lab.hosts(RETIRED):
            lab.control("kill", host.id)
        exported = bench.new_path("export.jsonl")
        run(bench.tenure("export", "inventory", exported, "--host", lab.hosts(HEIR)[0].http))
        if _checksum(exported) != _checksum(files[RETIRED]):
            raise Failed("WRONG: the heir's objects are not those of the retired cluster")
        return figures


def cost(lab: Lab, work: Callable[[], object]) -> Json:
    """The hosts' CPU while the work lasts, and what they used in as long a time just before."""
    time.sleep(IDLE_SECONDS)
    quiet = cpu_by_thread(lab)
    time.sleep(IDLE_SECONDS)
    before = cpu_by_thread(lab)
    seconds = timed(work)
    return {
        "seconds": seconds,
        "cpuSeconds": {kind: used / 1e9 for kind, used in (cpu_by_thread(lab) - before).items()},
        "idleCpuSeconds": {
            kind: used / 1e9 * seconds / IDLE_SECONDS for kind, used in (before - quiet).items()
        },
    }


def objects_file(bench: Bench, prefix: str, count: int, state_bytes: int) -> Path:
    """Lines for `tenure import`."""
    file = bench.new_path(f"{prefix}.jsonl")
    dice = random.Random(1)
    with file.open("w") as lines:
        for number in range(count):
            state = base64.b64encode(dice.randbytes(state_bytes)).decode()
            lines.write(f'{{"id": "{prefix}-player-{number}", "state": "{state}"}}\n')
    return file


def _import(lab: Lab, files: dict[str, Path]) -> None:
    for cluster, file in files.items():
        into = "inventory" if cluster == RETIRED else "others"
        options = ["--rate", "1000000", "--host", lab.hosts(cluster)[0].http]
        run(lab.bench.tenure("import", into, file, *options))


def _retire(lab: Lab) -> None:
    ask(lab.hosts(HEIR)[0], "/v1/config/retire", {"clusters": [RETIRED], "heir": HEIR})
    wait_for("the handover", lambda: is_handed_over(lab), LIMIT_SECONDS, every=0.25)


def _checksum(file: Path) -> int:
    """Of every id with its state, in any order."""
    with file.open() as lines:
        return sum(crc32((each["id"] + each["state"]).encode()) for each in map(json.loads, lines))
