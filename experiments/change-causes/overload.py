#!/usr/bin/env python3
"""The benchmark's overload, with a retirement or a killed host in the burst. See README.md."""

import os
import shutil
import signal
import sys
import tempfile
from pathlib import Path
from statistics import mean, median

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench"))

from suite.api import ask
from suite.bench import ROOT, Bench, Json, run
from suite.lab import Lab, group
from suite.load import offering, preload
from suite.machine import Machine, core_list
from suite.sections.latency import BURST_SECONDS, CALM_SECONDS, OVERLOAD, greatest_load

ENDS = CALM_SECONDS + BURST_SECONDS


def burst(lab: Lab, data: Json, greatest: float, trouble: str) -> None:
    steps = [
        {"from": f"{CALM_SECONDS}s", "rate": greatest * OVERLOAD},
        {"from": f"{ENDS}s", "rate": greatest / 2},
    ]
    workload = data | {"rate": greatest / 2, "steps": steps}
    with offering(lab, workload, 8, ENDS + 12, "--skip-preload") as load:
        load.wait_until(CALM_SECONDS + 2)
        if trouble == "retire":
            ask(lab.hosts("use")[0], "/v1/config/retire", {"clusters": ["usc"], "heir": "use"})
        elif trouble == "kill":
            os.kill(lab.hosts("use")[-1].pid, signal.SIGKILL)
        report = load.report()
    series = report.json["series"]
    normal = 2 * median(second["localP99Ms"] for second in series[:CALM_SECONDS])
    calm = [at for at in range(ENDS, len(series)) if series[at]["localP99Ms"] <= normal]
    recovered = min(calm, default=len(series))
    served = mean(second["granted"] for second in series[CALM_SECONDS:recovered])
    print(f"{trouble}: served {served / greatest:.0%} of {greatest:.0f} a second;", end=" ")
    print(f"normal after {recovered - ENDS if calm else None} s; {report.evicted} holds lost")
    print(*(f"{each['granted']}/{each['localP99Ms']:.0f}" for each in series), flush=True)


def main() -> None:
    os.environ["JAVA_HOME"] = java_home = run([ROOT / "bin/find-jdk"]).strip()
    scratch = Path(tempfile.mkdtemp(prefix="tenure-overload-"))
    bench = Bench(ROOT, scratch, True, Machine.here(), Path(java_home))
    cores = bench.machine.cores
    with group(bench, {"clusters": {"use": {"hosts": 4}, "usc": {"hosts": 3}}}) as whole:
        for place, host in enumerate([*whole.hosts("use"), *whole.hosts("usc")]):
            own = core_list([cores[min(place, 4)]])
            run(["taskset", "--all-tasks", "--cpu-list", "--pid", own, host.pid])
        lab = Lab(bench, whole.folder, cores[5:], whole.topology, whole.java_options, None)
        data: Json = {"objects": 75_000, "clusters": {"use": {}}, "escrow-share": 0}
        preload(lab, data | {"clusters": {"usc": {}}})
        preload(lab, data)
        greatest = float(sys.argv[1]) if sys.argv[1:] else greatest_load(lab, data)
        for trouble in ("nothing", "retire", "kill"):
            burst(lab, data, greatest, trouble)
    shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
