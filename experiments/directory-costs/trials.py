#!/usr/bin/env python3
"""What the directory costs to keep and to ship, and what a dark retirement costs. See README.md."""

import argparse
import os
import re
import shutil
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench"))

from suite import world
from suite.api import ask
from suite.bench import ROOT, Bench, Json, run, wait_for
from suite.lab import Lab, classes, group
from suite.load import offering
from suite.machine import Machine
from suite.sections.change import HEIR, JOINED, RETIRED, SPARE, STAYING, is_handed_over
from suite.sections.costs import objects_file
from suite.usage import cpu_by_thread

CLUSTERS = [*JOINED, SPARE]
STEADY = 12
FOLDING_SECONDS = 45


def topology(bench: Bench, shards: int) -> Json:
    return world.topology(bench, CLUSTERS) | {
        "shards": shards,
        "clusters": {cluster: {"hosts": 1} for cluster in CLUSTERS},
        "classes": classes(replicas=1),
    }


def store(lab: Lab, cluster: str, count: int, state_bytes: int) -> None:
    file = objects_file(lab.bench, cluster, count, state_bytes)
    words = ["--rate", "1000000", "--host", lab.hosts(cluster)[0].http]
    run(lab.bench.tenure("import", "inventory", file, *words))
    file.unlink()


def gauge(lab: Lab, name: str) -> float:
    pages = (urllib.request.urlopen(host.http + "/metrics").read().decode() for host in lab.hosts())
    pattern = rf"^{name}(?:\{{.*\}})? (\S+)$"
    return sum(float(value) for page in pages for value in re.findall(pattern, page, re.M))


def serving_micros(lab: Lab) -> int:
    return sum(nanos for kind, nanos in cpu_by_thread(lab).items() if "core" in kind) // 1_000


def keep(bench: Bench, options: argparse.Namespace) -> None:
    """The retired cluster has no objects, so all that moves is its share of the directory."""
    with group(bench, topology(bench, options.shards)) as lab:
        store(lab, JOINED[0], options.names, 0)
        time.sleep(FOLDING_SECONDS)
        for name in ("memory_kept_bytes", "disk_live_bytes"):
            print(f"{name} for each name: {gauge(lab, f'tenure_{name}') / options.names:.0f}")
        cpu, began = serving_micros(lab), time.time()
        ask(lab.hosts(HEIR)[0], "/v1/config/retire", {"clusters": [RETIRED]})
        wait_for("the handover", lambda: is_handed_over(lab), 300, every=0.25)
        each = (serving_micros(lab) - cpu) / options.names
        print(f"retired in {time.time() - began:.1f} s; {each:.2f} us a name on serving threads")


def drop_page_cache(lab: Lab) -> None:
    for file in (file for host in lab.hosts() for file in host.data.rglob("*") if file.is_file()):
        with suppress(OSError), file.open("rb") as opened:
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def dark(bench: Bench, options: argparse.Namespace) -> None:
    with group(bench, topology(bench, options.shards)) as lab:
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda cluster: store(lab, cluster, options.names, 1_500), STAYING))
        with offering(lab, world.workload(JOINED, 2_000), 25, 32) as load:
            load.wait_until(STEADY - 8)
            drop_page_cache(lab)
            load.wait_until(STEADY)
            lab.control("cut", RETIRED, ",".join([*STAYING, SPARE]))
            load.wait_until(STEADY + 6)
            retired = time.time()
            change = {"clusters": [RETIRED], "heir": HEIR, "strand": True}
            ask(lab.hosts(HEIR)[0], "/v1/config/retire", change)
            load.wait_until(load.seconds)
            everywhere, staying = load.report(), load.report(*STAYING)
    steady = staying.typical_5s(before=load.start() + STEADY)
    worst = staying.worst_5s(retired, time.time())
    print(f"stranded {everywhere.stranded}, otherwise refused {everywhere.refused}")
    print(f"steady p99 {steady:.1f} ms; worst 5 s {worst:.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trial", choices=["keep", "dark"])
    parser.add_argument("--names", type=int, default=250_000)
    parser.add_argument("--shards", type=int, default=128)
    parser.add_argument("--tree", type=Path, default=ROOT, help="the checkout to measure")
    parser.add_argument("--dir", default="/var/tmp")
    options = parser.parse_args()
    os.environ["JAVA_HOME"] = java_home = run([ROOT / "bin/find-jdk"]).strip()
    scratch = Path(tempfile.mkdtemp(prefix="tenure-directory-", dir=options.dir))
    bench = Bench(options.tree.resolve(), scratch, True, Machine.here(), Path(java_home))
    try:
        {"keep": keep, "dark": dark}[options.trial](bench, options)
    finally:
        shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
