"""Backups of a group under load, and a restore of one."""

import hashlib
import json
import os
import tempfile
import time
from pathlib import Path

from suite import world
from suite.bench import Bench, Failed, Json, timed
from suite.lab import group
from suite.load import offering

CLUSTERS = ["use", "uks"]
STEADY_SECONDS = 10
BLOCK_BYTES = 1 << 20
# A backup belongs on another machine. Memory stands in for that: it holds up no host's syncs.
ELSEWHERE = "/dev/shm"


def under_load(bench: Bench) -> Json:
    """Backs two clusters up under the standard workload, and again when idle; restores them."""
    objects = bench.machine.scaled(bench.seconds(100_000, 300_000))
    workload = world.workload(CLUSTERS, bench.machine.scaled(3_000)) | {"objects": objects}
    with (
        group(bench, world.topology(bench, CLUSTERS)) as lab,
        tempfile.TemporaryDirectory(dir=ELSEWHERE) as elsewhere,
    ):
        with offering(
            lab, workload, bench.seconds(15, 25), STEADY_SECONDS + bench.seconds(20, 45)
        ) as load:
            load.wait_until(STEADY_SECONDS)
            began = time.time()
            manifest = json.loads(lab.command("backup", elsewhere, "--json"))
            ended = time.time()
            report = load.report()
        saved = sum(part["objects"] for part in manifest["parts"])
        if saved < objects:
            raise Failed(f"the backup has {saved} of {objects} objects")
        folder = bench.new_path("backup")
        idle = timed(lambda: lab.command("backup", folder))
        size = sum(file.stat().st_size for file in folder.iterdir())
        steady = report.typical_5s(before=began)
        figures = {
            "objects": saved,
            "megabytes": size / 1e6,
            "seconds": ended - began,
            "pausedMs": manifest["pausedMs"],
            "steadyP99Ms": steady,
            "steadyWorstRatio": report.worst_5s(0, began) / steady,
            # Every window that overlaps the backup, or the clearing up after it.
            "p99Ratio": report.worst_5s(began - 4, time.time()) / steady,
            "p99MsBySecond": [each["localP99Ms"] for each in report.seconds(began - 2, ended + 3)],
            "evicted": report.evicted,
            "idleSeconds": idle,
            "plainWriteSeconds": _write_plainly(bench.new_path("plain"), size),
        }
        if not bench.quick:
            figures["restoreSeconds"] = timed(lambda: lab.command("restore", folder, "--overwrite"))
        return figures


def _write_plainly(file: Path, size: int) -> float:
    """The seconds that the same disk takes to write and sync as much, with its checksum."""
    block = os.urandom(BLOCK_BYTES)
    began = time.monotonic()
    digest = hashlib.sha256()
    with file.open("wb") as out:
        for _ in range(size // BLOCK_BYTES):
            digest.update(block)
            out.write(block)
        os.fsync(out.fileno())
    seconds = time.monotonic() - began
    file.unlink()
    return seconds
