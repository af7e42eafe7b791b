"""Ordinary trouble in a cluster of eight racks that is near its greatest load."""

import os
import signal
import time
from dataclasses import replace
from pathlib import Path
from statistics import mean

from suite.api import ask
from suite.bench import Bench, Json, say, wait_for
from suite.lab import Host, Lab, group, pin
from suite.load import Report, offer, offering
from suite.sections.latency import greatest_load

HOSTS = 8
CALM_SECONDS = 6
BURST_SECONDS = 8
ROLLING_SECONDS = 40


def at_peak(bench: Bench) -> Json:
    """At 80% of the greatest load: a silent rack, its return, restarts; then three times it."""
    topology = {"clusters": {"use": {"hosts": HOSTS, "racks": HOSTS}}, "shards": 128}
    with group(bench, topology, "-XX:ActiveProcessorCount=2") as shared:
        lab = replace(shared, client_cores=_pin_all(shared))
        data: Json = {"objects": bench.machine.scaled(400_000)}
        offer(lab, data | {"rate": bench.machine.scaled(10_000)}, 0, 20)
        greatest = greatest_load(lab, data)
        figures: Json = {"greatestLoad": greatest}
        for trial in (_rack, _restarts):
            figures |= trial(lab, data | {"rate": 0.8 * greatest})
            say(str(figures))
        return figures | _overload(lab, data, greatest)


def _rack(lab: Lab, workload: Json) -> Json:
    with offering(lab, workload, 10, 45, "--skip-preload") as load:
        (cluster,) = ask(lab.hosts()[0], "/v1/status")["clusters"]
        host = [host for host in lab.hosts() if host.id != f"use/{cluster['leader']}"][-1]
        load.wait_until(CALM_SECONDS)
        lost = time.time()
        os.kill(host.pid, signal.SIGSTOP)
        time.sleep(10)
        back = time.time()
        _start_anew(lab, host)
        report = load.report()
    steady = report.typical_5s(before=lost - 1)
    return {
        "steadyP99Ms": steady,
        "rackSilent": _felt(report, steady, lost - 1, back),
        "rackReturns": _felt(report, steady, back, time.time()),
    }


def _restarts(lab: Lab, workload: Json) -> Json:
    """As many hosts in turn as `safe-to-stop` allows in the time."""
    restarted = 0
    with offering(lab, workload, 10, ROLLING_SECONDS + 10, "--skip-preload") as load:
        load.wait_until(CALM_SECONDS)
        began = time.time()
        while time.time() < load.start() + ROLLING_SECONDS:
            host = lab.hosts()[restarted % HOSTS]
            if ask(host, f"/v1/safe-to-stop/{host.id.partition('/')[2]}")["safe"]:
                _restart(lab, host)
                restarted += 1
            time.sleep(0.5)
        report = load.report()
    felt = _felt(report, report.typical_5s(before=began), began, time.time())
    return {"restarts": felt | {"hosts": restarted}}


def _felt(report: Report, steady: float, since: float, until: float) -> Json:
    seconds = report.seconds(int(since), int(until))
    refused = sum(second["refused"] for second in seconds)
    # A refused call counts as a wait of a minute.
    return {
        "p99Ratio": report.worst_5s(since, until) / steady,
        "longestMs": max(max(second["localMaxMs"], second["writeMaxMs"]) for second in seconds),
        "refusedShare": refused / (refused + sum(second["granted"] for second in seconds)),
        "evicted": sum(second["lost"] for second in seconds),
    }


def _overload(lab: Lab, data: Json, greatest: float) -> Json:
    ends = CALM_SECONDS + BURST_SECONDS
    steps = [
        {"from": f"{CALM_SECONDS}s", "rate": 3 * greatest},
        {"from": f"{ends}s", "rate": greatest / 2},
    ]
    workload = data | {"rate": greatest / 2, "steps": steps}
    report = offer(lab, workload, 8, ends + 10, "--skip-preload")
    series = report.json["series"]
    normal = 2 * max(second["localP99Ms"] for second in series[:CALM_SECONDS])
    calm = [
        at
        for at, second in enumerate(series[ends:])
        if second["localP99Ms"] <= normal and not second["refused"]
    ]
    served = mean(second["served"] for second in series[CALM_SECONDS:ends])
    figures = {"servedShare": served / greatest, "recoverySeconds": min(calm, default=None)}
    return {"overload": figures | {"evicted": report.evicted}}


def _restart(lab: Lab, host: Host) -> None:
    os.kill(host.pid, signal.SIGTERM)
    wait_for("its exit", lambda: not Path(f"/proc/{host.pid}/cwd").exists(), 30, every=0.1)
    _start_anew(lab, host)


def _start_anew(lab: Lab, host: Host) -> None:
    lab.control("kill", host.id)
    lab.control("start", host.id)
    _pin_all(lab)


def _pin_all(lab: Lab) -> list[int]:
    """Gives each host cores of its own, and returns those that are left for the clients."""
    cores = list(lab.bench.machine.cores)
    each = max(1, len(cores) // (2 * HOSTS))
    for at, host in enumerate(lab.hosts()):
        pin(host, cores[at * each : (at + 1) * each] or cores)
    return cores[HOSTS * each :] or cores
