"""Cycles (activate, write, release) for each second of the servers' CPU time."""

from suite.bench import Bench, Json
from suite.lab import Lab, three_servers
from suite.load import offering

# As many objects as the peers keep, and as many calls in flight as SOFAJRaft is given.
OBJECTS = 128_000
IN_FLIGHT = 4_000


def cycle(lab: Lab, changes: Json, warmup: int, seconds: int) -> Json:
    workload = {"mode": "cycles", "objects": OBJECTS, "concurrency": IN_FLIGHT} | changes
    with offering(lab, workload, warmup, seconds) as load:
        cpu = load.server_cpu_seconds()
        report = load.report()
    cycles = report.count("cycle")
    return {
        "cyclesPerCoreSecond": cycles / cpu,
        "cyclesPerSecond": cycles / seconds,
        "serverCores": cpu / seconds,
        "activateP50Ms": report.p50("local"),
        "activateP99Ms": report.p99("local"),
        "refused": report.refused,
    }


def measure(bench: Bench) -> Json:
    """Three hosts in a closed loop, rewriting each object often enough that compaction runs."""
    with three_servers(bench) as lab:
        return cycle(lab, {}, warmup=15, seconds=bench.seconds(20, 40))
