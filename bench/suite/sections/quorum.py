"""Tenure beside a majority quorum, on five servers each, while one of them stalls or dies."""

import os
import signal
import time

from suite import peers
from suite.api import ask
from suite.bench import Bench, Json
from suite.lab import group
from suite.load import offering

RATE = 2_000
FAULTS = ["CALM", "FOLLOWER_STALLS", "LEADER_STALLS", "LEADER_KILLED"]

# The peer's cycle: activate, write 1 KiB, release.
CYCLE: Json = {
    "rate": RATE,
    "objects": 60 * RATE,
    "state-median": "1KiB",
    "state-p99": "1KiB",
    "hold-min": "1ms",
    "hold-max": "1ms",
    "writes-max": 1,
} | {f"{kind}-share": 0 for kind in ("escrow", "new", "take-over", "resident", "shared")}


def race(bench: Bench) -> Json:
    """Five hosts and five SOFAJRaft voters, when one stands still 0.2 s in each second, or dies."""
    warmup, seconds = bench.seconds(10, 25), bench.seconds(10, 20)
    figures = {}
    for fault in FAULTS:
        theirs = peers.measure(
            bench, "jraft", warmup, seconds, "--heap", "2g", "--fault", fault, "--rate", RATE
        )
        ours = _tenure(bench, fault, warmup, seconds)
        figures[fault.lower()] = {
            name: {key: waits[key] for key in ("p50Ms", "p99Ms", "p999Ms", "maxMs")}
            for name, waits in (("tenure", ours), ("jraft", theirs))
        }
    return figures


def _tenure(bench: Bench, fault: str, warmup: int, seconds: int) -> Json:
    """Every host is the primary of some shards, so the leader here is the controller's."""
    with (
        group(bench, {"clusters": {"use": {"hosts": 5}}, "shards": 256}) as lab,
        offering(lab, CYCLE, warmup, seconds) as load,
    ):
        load.wait_until(-1)
        leader = "use/" + ask(lab.hosts()[0], "/v1/cluster")["leader"]
        victim = next(host for host in lab.hosts() if (host.id == leader) == ("LEADER" in fault))
        load.wait_until(0)
        if fault == "LEADER_KILLED":
            os.kill(victim.pid, signal.SIGKILL)
        for second in range(seconds if fault.endswith("STALLS") else 0):
            load.wait_until(second)
            os.kill(victim.pid, signal.SIGSTOP)
            time.sleep(0.2)
            os.kill(victim.pid, signal.SIGCONT)
        waits: Json = load.report().json["total"]["waits"]["local"]
    return waits
