"""What history costs the hosts and an archiver."""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from suite.bench import Bench, Json, run, timed
from suite.lab import Lab, classes, three_servers
from suite.load import offering
from suite.machine import core_list, cpu_seconds
from suite.sections.cycles import IN_FLIGHT, OBJECTS, WARM_UP

WORKLOADS: dict[str, Json] = {
    "cycles": {"mode": "cycles", "objects": OBJECTS, "concurrency": IN_FLIGHT},
    "standard": {"rate": 4_000, "objects": OBJECTS},
}


def cost(bench: Bench) -> Json:
    """Three hosts, flat out and at a steady rate: without history, and then with an archiver."""
    run(bench.tenure("archive", "--help"))
    with three_servers(bench) as lab:
        without = {name: _measure(lab, load, []) for name, load in WORKLOADS.items()}
    archive = bench.new_path("archive")
    show = bench.tenure("history", "show", "inventory/use-p7", "--archive", archive)
    with three_servers(bench) as lab, _archiver(lab, archive) as pid:
        return {
            "without": without,
            "with": {name: _measure(lab, load, [pid]) for name, load in WORKLOADS.items()},
            "showSeconds": timed(lambda: run(show)),
        }


@contextmanager
def _archiver(lab: Lab, archive: Path) -> Iterator[int]:
    bench = lab.bench
    archived = {name: entry | {"history": True} for name, entry in classes().items()}
    lab.command("class", "apply", bench.new_file("classes", {"classes": archived}))
    command = [
        *("taskset", "--cpu-list", core_list(lab.client_cores)),
        *bench.tenure("archive", archive, "--host", lab.hosts()[0].http),
    ]
    with subprocess.Popen(list(map(str, command))) as process:
        try:
            yield process.pid
        finally:
            process.kill()
    shutil.rmtree(archive)


def _measure(lab: Lab, workload: Json, archivers: list[int]) -> Json:
    seconds = lab.bench.seconds(15, 60)
    with offering(lab, workload, WARM_UP if "mode" in workload else 10, seconds) as load:
        load.wait_until(0)
        before = cpu_seconds(archivers)
        hosts = load.server_cpu_seconds()
        archiver = cpu_seconds(archivers) - before
        report = load.report()
    return {
        "activationsPerSecond": report.count("local") / seconds,
        "serverCores": hosts / seconds,
        "archiverCores": archiver / seconds,
        "activateP99Ms": report.p99("local"),
    }
