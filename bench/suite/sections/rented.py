"""One cluster on what stands for rented machines: a few cores each, from which time is stolen."""

import os
import random
import signal
import time
from dataclasses import replace
from statistics import median

from suite.bench import Bench, Json
from suite.lab import Lab, pin
from suite.load import offering
from suite.sections.sick import events, follower, leader, silence
from suite.sections.spread import cluster
from suite.steal import require_real_time, stealing

# From so many on, a cluster depends on its relays.
HOSTS = 48
CORES_PER_MACHINE = 2
ACTIVATIONS_PER_HOST = 30
CALM_SECONDS = 10
SILENT_SECONDS = 8


def stolen_time(bench: Bench) -> Json:
    """48 hosts lose time as rented machines did, the leader stalls, and a rack goes silent."""
    require_real_time()
    cores = bench.machine.cores
    count = max(1, len(cores) * 3 // 4 // CORES_PER_MACHINE)
    machines = [cores[at * CORES_PER_MACHINE :][:CORES_PER_MACHINE] for at in range(count)]
    hosts = max(10, bench.machine.scaled(HOSTS))
    rate = ACTIVATIONS_PER_HOST * hosts
    noisy = bench.seconds(30, 90)
    seconds = CALM_SECONDS + noisy + SILENT_SECONDS
    with cluster(bench, hosts, "-XX:TieredStopAtLevel=1") as whole:
        lab = replace(whole, client_cores=cores[count * CORES_PER_MACHINE :] or cores)
        for at, host in enumerate(lab.hosts()):
            pin(host, machines[at % count])
        with offering(lab, {"rate": rate, "objects": 20 * rate}, 20, seconds) as load:
            load.wait_until(CALM_SECONDS)
            began, before = load.start() + CALM_SECONDS, events(lab, "")
            with stealing(machines, noisy + SILENT_SECONDS):
                _stall_the_leader(lab, began + noisy - 2)
                during = events(lab, "") - before
                load.wait_until(CALM_SECONDS + noisy)
                silence(lab, follower(lab).rack)
                load.wait_until(seconds)
            report = load.report()
    ended = began + noisy
    return {
        "hosts": hosts,
        "calmP99Ms": report.typical_5s(before=began),
        "noisyP99Ms": median(at["localP99Next5sMs"] for at in report.seconds(began, ended - 5)),
        "noisyWorstP99Ms": report.worst_5s(began, ended - 1),
        "silentRackP99Ms": report.worst_5s(ended, ended + SILENT_SECONDS),
        "p50Ms": {wait: report.p50(wait) for wait in ("local", "write")},
        "longestWriteMs": report.longest("write"),
        "refused": report.refused,
        "setAside": during["shard_host_set_aside"],
        "demoted": during["shard_host_demoted"],
        "copies": during["shard_copy_finished"],
        "elections": during["controller_elected"],
        "lostLeases": during["host_inactive"],
    }


def _stall_the_leader(lab: Lab, until: float) -> None:
    """For 0.2 s about every five, as a snapshot or a collection did."""
    dice = random.Random(1)
    while (rest := dice.uniform(2, 8)) < until - time.time():
        time.sleep(rest)
        pid = leader(lab).pid
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.2)
        os.kill(pid, signal.SIGCONT)
    time.sleep(max(0, until - time.time()))
