"""Moving many objects at once: a large retirement, and an import."""

import time
from pathlib import Path

from suite import world
from suite.api import ask
from suite.bench import Bench, Json, timed, wait_for
from suite.lab import Host, Lab, group
from suite.load import offering
from suite.sections.change import HEIR, JOINED, RETIRED, SPARE, inherited_records
from suite.sections.costs import objects_file

CLUSTERS = [*JOINED, SPARE]
STAYING = [cluster for cluster in CLUSTERS if cluster != RETIRED]
STEADY_SECONDS = 12
LIMIT_SECONDS = 600
IMPORTED = 1_000_000


def retirement(bench: Bench) -> Json:
    """Retires one of six clusters that hold 300,000 objects, under load, with no long holds."""
    workload = world.workload(CLUSTERS, bench.machine.scaled(3_000)) | {
        "objects": bench.machine.scaled(300_000),
        "resident-share": 0,
    }
    seconds = STEADY_SECONDS + bench.seconds(25, 90)
    with (
        group(bench, world.topology(bench, CLUSTERS)) as lab,
        offering(lab, workload, 25, seconds) as load,
    ):
        load.wait_until(STEADY_SECONDS)
        began = time.time()
        heir = lab.hosts(HEIR)[0]
        ask(heir, "/v1/config/retire", {"clusters": [RETIRED], "heir": HEIR})
        wait_for("the objects", lambda: not _hands_over_objects(heir), LIMIT_SECONDS, every=0.5)
        handed_over = time.time()
        wait_for("every list", lambda: not _unfinished(heir), LIMIT_SECONDS, every=0.5)
        figures = {
            "objectsSeconds": handed_over - began,
            "handoverSeconds": time.time() - began,
            "inheritedRecords": inherited_records(lab),
        }
        others = [cluster for cluster in STAYING if cluster != HEIR]
        for name, clusters in {"all": STAYING, "heir": [HEIR], "others": others}.items():
            report = load.report(*clusters)
            steady = report.typical_5s(before=began)
            figures[f"{name}SteadyP99Ms"] = steady
            figures[f"{name}P99Ratio"] = report.worst_5s(began, time.time()) / steady
        return figures | {"evicted": load.report(*STAYING).evicted}


def empty_retirement(bench: Bench) -> Json:
    """Retires one of three idle clusters that have three classes of 1,024 shards and no objects."""
    topology = {
        "clusters": {cluster: {"hosts": 3} for cluster in "abc"},
        "shards": 1024,
        "classes": {name: {"survive": "rack"} for name in "xyz"},
    }
    with group(bench, topology) as lab:
        heir = lab.hosts("a")[0]
        began = time.time()
        ask(heir, "/v1/config/retire", {"clusters": ["c"], "heir": "a"})
        wait_for("every list", lambda: not _unfinished(heir), LIMIT_SECONDS, every=0.05)
        return {"handoverSeconds": time.time() - began}


def imports(bench: Bench) -> Json:
    """Imports objects of 1 KiB into 3 and 9 hosts, cold and warm; exports an empty class."""
    files = {run: objects_file(bench, run, IMPORTED, 1024) for run in ("cold", "warm")}

    def load(lab: Lab, file: Path) -> Json:
        before = lab.cpu_seconds()
        seconds = timed(lambda: lab.command("import", "inventory", file, "--rate", "1000000"))
        return {
            "objectsPerSecond": IMPORTED / seconds,
            "hostMicrosecondsEach": (lab.cpu_seconds() - before) / IMPORTED * 1e6,
        }

    def measure(lab: Lab) -> Json:
        empty = timed(lambda: lab.command("export", "escrow", bench.new_path("empty.jsonl")))
        return {"emptyExportSeconds": empty} | {run: load(lab, file) for run, file in files.items()}

    figures = {}
    for hosts in (3, 9):
        with group(bench, {"clusters": {"use": {"hosts": hosts}}}) as lab:
            figures[f"{hosts}Hosts"] = measure(lab)
    return figures


def _unfinished(host: Host) -> list[Json]:
    lists: list[Json] = ask(host, "/v1/config/status")["unfinished"]
    return lists


def _hands_over_objects(host: Host) -> bool:
    return any(each.get("className") for each in _unfinished(host))
