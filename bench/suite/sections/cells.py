"""A cluster that is large enough for cells, on a machine that is short of CPU."""

import os
import signal
import time
from dataclasses import replace
from statistics import median

from suite import usage
from suite.api import ask
from suite.bench import Bench, Json, wait_for
from suite.lab import pin
from suite.load import offering
from suite.sections.spread import cluster

HOSTS = 35
RATE_FOR_A_CORE = 145
STEADY_SECONDS = 10
LOSS_SECONDS = 14


def crowded(bench: Bench) -> Json:
    """133 a second on each of 35 hosts that share half of 32 cores; then a rack goes silent."""
    cores = bench.machine.cores
    rate = RATE_FOR_A_CORE * len(cores)
    workload = {"rate": rate, "objects": 20 * rate}
    with (
        cluster(bench, HOSTS) as lab,
        offering(lab, workload, bench.seconds(30, 90), STEADY_SECONDS + LOSS_SECONDS) as load,
    ):
        # Until now the compilers have had every core.
        load.wait_until(-5)
        for host in lab.hosts():
            pin(host, cores[: len(cores) // 2])
        used = usage.measure(replace(load, seconds=STEADY_SECONDS))
        leader = "use/" + ask(lab.hosts()[0], "/v1/cluster")["leader"]
        witness = next(host for host in lab.hosts() if host.id == leader)
        rack = next(host.rack for host in lab.hosts() if host.rack != witness.rack)
        silent = [host for host in lab.hosts() if host.rack == rack]
        lost = time.time()
        for host in silent:
            os.kill(host.pid, signal.SIGSTOP)
        time.sleep(10)
        wait_for("the repair", lambda: ask(witness, "/v1/repair")["replicasToCopy"] == 0, 120, 0.5)
        whole = time.time()
        report = load.report()
        for host in silent:
            os.kill(host.pid, signal.SIGKILL)
    steady = report.seconds(load.start(), lost - 1)
    return {
        **used.each(rate * STEADY_SECONDS),
        "steadyP99Ms": median(second["localP99Ms"] for second in steady),
        "p50Ms": {wait: report.p50(wait) for wait in ("local", "write")},
        "lossWorst5sMs": report.worst_5s(lost - 1, lost + LOSS_SECONDS),
        "longestMs": {wait: report.longest(wait) for wait in ("local", "write")},
        "wholeAfterSeconds": whole - lost,
        "refused": report.refused,
    }
