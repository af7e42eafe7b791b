"""Backups of a group under load, and a restore of one."""

import hashlib
import json
import os
import shutil
import time
from pathlib import Path

from suite import world
from suite.bench import Bench, Failed, Json, timed
from suite.lab import group
from suite.load import offering

CLUSTERS = ["use", "uks"]
STEADY_SECONDS = 12
BACKUPS = 2
GAP_SECONDS = 12
BLOCK_BYTES = 1 << 20


def under_load(bench: Bench) -> Json:
    """Backs two clusters up twice under the standard workload, and then restores them."""
    objects = bench.machine.scaled(300_000)
    workload = world.workload(CLUSTERS, bench.machine.scaled(3_000)) | {"objects": objects}
    folders = [bench.new_path("backup") for _ in range(BACKUPS)]
    seconds = STEADY_SECONDS + BACKUPS * GAP_SECONDS
    with group(bench, world.topology(bench, CLUSTERS)) as lab:
        with offering(lab, workload, 25, seconds) as load:
            runs = []
            for number, folder in enumerate(folders):
                load.wait_until(STEADY_SECONDS + number * GAP_SECONDS)
                began = time.time()
                manifest = json.loads(lab.command("backup", folder, "--json"))
                runs.append((began, time.time(), manifest))
            report = load.report()
        saved = sum(part["objects"] for part in manifest["parts"])
        if saved < objects:
            raise Failed(f"the backup has {saved} of {objects} objects")
        size = sum(file.stat().st_size for file in folder.iterdir())
        plain = _write_plainly(bench.new_path("plain"), size)
        restore = timed(lambda: lab.command("restore", folder, "--overwrite"))
    for each in folders:
        shutil.rmtree(each)
    first = runs[0][0]
    steady = report.typical_5s(before=first)
    return {
        "objects": saved,
        "megabytes": size / 1e6,
        "seconds": [ended - began for began, ended, _ in runs],
        "plainWriteSeconds": plain,
        "pausedMs": [manifest["pausedMs"] for _, _, manifest in runs],
        "steadyP99Ms": steady,
        "steadyWorstRatio": report.worst_5s(0, first) / steady,
        # Every window that overlaps the backup.
        "p99Ratio": [report.worst_5s(began - 4, ended + 5) / steady for began, ended, _ in runs],
        "evicted": report.evicted,
        "restoreSeconds": restore,
    }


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
