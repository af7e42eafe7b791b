"""Losing a rack or a host under the standard workload."""

import os
import signal
import time
from collections.abc import Callable
from contextlib import suppress

from suite.api import ask
from suite.bench import Bench, Json, timed, wait_for
from suite.lab import Host, Lab, classes, group
from suite.load import offering, preload
from suite.sections.latency import greatest_load

RACKS: Json = {"clusters": {"use": {"hosts": 8, "racks": 4}}}
STEADY_SECONDS = 15
MIB = 1 << 20


def killed(bench: Bench) -> Json:
    """Kills the controller's leader with its rack, one of four, and follows the repair."""
    with group(bench, RACKS) as lab, offering(lab, _workload(lab), 20, 100) as load:
        load.wait_until(STEADY_SECONDS)
        lost = time.time()
        survivor = _lose_rack(lab, _leaders_rack(lab), signal.SIGKILL)
        began, ended = _repair(survivor)
        report = load.report()
    steady = report.typical_5s(before=lost)
    return {
        "longestWriteSeconds": report.longest("write") / 1000,
        "refused": report.refused,
        "evicted": report.evicted,
        "repairBeganSeconds": began - lost,
        "repairSeconds": ended - began,
        "steadyP99Ms": steady,
        "repairP99Ratio": report.worst_5s(began, ended) / steady,
    }


def silent(bench: Bench) -> Json:
    """Freezes that rack, so that no connection is reset."""
    with group(bench, RACKS) as lab, offering(lab, _workload(lab), 15, 15) as load:
        load.wait_until(3)
        _lose_rack(lab, _leaders_rack(lab), signal.SIGSTOP)
        report = load.report()
    return {
        "longestWriteSeconds": report.longest("write") / 1000,
        "refused": report.refused,
        "evicted": report.evicted,
    }


def at_peak(bench: Bench) -> Json:
    """Rebuilds one host of four, which had a million small objects, at 80% of the greatest load."""
    data: Json = {"objects": 1_500_000, "state-median": "192B", "resident-share": 0.01}
    with group(bench, {"clusters": {"use": {"hosts": 4, "racks": 4}}, "shards": 128}) as lab:
        preload(lab, data)
        ask(lab.hosts()[0], "/v1/repair/pause", {})
        survivor = _lose_rack(lab, "r4", signal.SIGKILL)
        # Nobody waits for a drained host to return.
        ask(survivor, "/v1/drains/r4", {})
        rate = 0.8 * greatest_load(lab, data)
        with offering(lab, data | {"rate": rate}, 10, 60, "--skip-preload") as load:
            load.wait_until(STEADY_SECONDS)
            ask(survivor, "/v1/repair/resume", {})
            began = time.time()
            seconds = wait_for("the repair", lambda: _backlog(survivor)[0] == 0, 600, every=1)
            report = load.report()
    steady = report.typical_5s(before=began)
    return {
        "rate": rate,
        "refused": report.refused,
        "evicted": report.evicted,
        "repairSeconds": seconds,
        "steadyP99Ms": steady,
        "repairP99Ratio": report.worst_5s(began, min(began + seconds, load.start() + 60)) / steady,
    }


def frozen_readings(bench: Bench) -> Json:
    """Kills a rack while the controller believes that three nearly full hosts are empty."""
    quota, threshold = 1024, 400
    small = ["use/h1", "use/h2", "use/h3"]
    strict = classes()
    strict["inventory"]["rules"] = ["at most 1 per rack", f"freedisk > {threshold}MiB"]
    topology = RACKS | {
        "classes": strict,
        "frozen-disk-readings": True,
        "hosts": {host: {"quota": f"{quota}MiB"} for host in small},
    }
    # Each host starts with 480 MiB of states. An even repair would bring it to 640.
    data = {"mode": "cycles", "objects": 40_000, "cycle-state": "32KiB"}
    with group(bench, topology) as lab:
        preload(lab, data)

        def free() -> list[float]:
            return [quota - _used_mib(host) for host in lab.hosts() if host.id in small]

        before = free()
        readings = []
        _repair(_lose_rack(lab, "r4", signal.SIGKILL), lambda: readings.append(free()))
    after = [min(of_host) for of_host in zip(*readings, strict=True)]
    return {
        "thresholdMiB": threshold,
        "leastFreeBeforeMiB": min(before),
        "leastFreeDuringRepairMiB": min(after),
        "hostsPushedOver": sum(b > threshold >= a for b, a in zip(before, after, strict=True)),
    }


def host_at_peak(bench: Bench) -> Json:
    """Kills one host of four at the greatest load, and starts it again ten seconds later."""
    workload = {"mode": "cycles", "objects": 128_000, "concurrency": 1_000}
    four = {"clusters": {"use": {"hosts": 4}}}
    with group(bench, four) as lab, offering(lab, workload, 15, 35) as load:
        load.wait_until(5)
        lost = time.time()
        lab.control("kill", "use/h4")
        load.wait_until(15)
        back = time.time()
        restart = timed(lambda: lab.control("start", "use/h4"))
        catch_up = wait_for("catching up", lambda: _backlog(lab.hosts()[0])[0] == 0, 300, every=0.5)
        report = load.report()

    def rates(since: float, until: float) -> list[int]:
        return [second["granted"] for second in report.seconds(since, until)]

    return {
        "cyclesPerSecondBefore": min(rates(0, lost - 1)),
        "worstSecondWhileDown": min(rates(lost - 1, back)),
        "worstSecondAfterReturn": min(rates(back, time.time())),
        "longestCycleSeconds": report.longest("cycle") / 1000,
        "refused": report.refused,
        "evicted": report.evicted,
        "restartSeconds": restart,
        "catchUpSeconds": catch_up,
    }


def _workload(lab: Lab) -> Json:
    rate = lab.bench.machine.scaled(8_000)
    return {"rate": rate, "objects": 20 * rate}


def _leaders_rack(lab: Lab) -> str:
    (cluster,) = ask(lab.hosts()[0], "/v1/status")["clusters"]
    return next(host.rack for host in lab.hosts() if host.id == f"use/{cluster['leader']}")


def _lose_rack(lab: Lab, rack: str, how: signal.Signals) -> Host:
    """Returns a survivor. Not through `lab`, which would reach the hosts half a second apart."""
    for host in lab.hosts():
        if host.rack == rack:
            os.kill(host.pid, how)
    return next(host for host in lab.hosts() if host.rack != rack)


def _repair(host: Host, meanwhile: Callable[[], None] = lambda: None) -> tuple[float, float]:
    """When copying began, 10 s after the loss, and when it ended."""
    wait_for("a backlog", lambda: _backlog(host)[1] > 0, 30, every=0.5)
    wait_for("copying to begin", lambda: _backlog(host)[1] == 0, 120, every=0.5)
    began = time.time()

    def repaired() -> bool:
        done = _backlog(host)[0] == 0
        meanwhile()
        return done

    wait_for("the repair", repaired, 600, every=0.5)
    return began, time.time()


def _backlog(host: Host) -> tuple[int, int]:
    """Replicas to copy, and those of them that wait for their host to return."""
    status = ask(host, "/v1/repair")
    return status["replicasToCopy"], status["replicasWaiting"]


def _used_mib(host: Host) -> float:
    used = 0
    for file in host.data.rglob("*"):
        with suppress(FileNotFoundError):  # The host has just deleted it.
            used += file.stat().st_size
    return used / MIB
