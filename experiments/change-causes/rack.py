#!/usr/bin/env python3
"""A rack goes silent in a crowded cluster, and its shards are mended. See README.md."""

import argparse
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

from causes import Sampler, compiling, hosts_of, restrain_compilers

from suite.bench import ROOT, Bench, run
from suite.load import offering
from suite.machine import Machine
from suite.sections.repair import _leaders_rack, _lose_rack, _repair

STEADY = 8


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--hosts", type=int, default=10)
    add("--rate", type=int, default=1_500)
    add("--compilers", default="", help="idle or idle2, from the end of the warm-up")
    add("--java", default="", help="options for the hosts")
    add("--tree", type=Path, default=ROOT, help="measure another checkout's hosts")
    add("--dir", default="/dev/shm")
    options = parser.parse_args()
    os.environ["JAVA_HOME"] = java_home = run([ROOT / "bin/find-jdk"]).strip()
    scratch = Path(tempfile.mkdtemp(prefix="tenure-rack-", dir=options.dir))
    bench = Bench(ROOT, scratch, True, Machine.here(), Path(java_home))
    topology = {"clusters": {"use": {"hosts": options.hosts, "racks": 5}}}
    workload = {"rate": options.rate, "objects": 40 * options.rate}
    with (
        hosts_of(options.tree, bench, topology, options.java) as lab,
        offering(lab, workload, 25, STEADY + 19) as load,
    ):
        rack = "r2" if _leaders_rack(lab) == "r1" else "r1"
        sampler = Sampler({host.pid: "rest" for host in lab.hosts() if host.rack != rack})
        load.wait_until(0)
        sampler.start()
        restrain_compilers(lab, options.compilers)
        load.wait_until(STEADY)
        cpu, lost = lab.cpu_seconds(), time.time()
        began, ended = _repair(_lose_rack(lab, rack, signal.SIGSTOP))
        report = load.report()
    start = int(load.start())
    print(f"hosts' CPU until the loss {cpu:.0f} s; steady p99 {report.typical_5s(lost):.1f};")
    print("steady:", compiling(sampler, start + STEADY - 6))
    print(f"loss: worst 5 s {report.worst_5s(lost, began):.0f};", compiling(sampler, int(lost)))
    print(
        f"repair: worst 5 s {report.worst_5s(began, began + 7):.1f};",
        compiling(sampler, int(began)),
    )
    print(
        f"longest write {report.longest('write'):.0f}; refused {report.refused};",
        f"whole after {ended - lost:.0f} s",
    )
    shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
