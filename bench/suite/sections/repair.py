"""Losing a rack or a host under the standard workload."""

import os
import signal
import time
from collections.abc import Iterable

from suite.api import ask
from suite.bench import Bench, Json, Word, run, timed, wait_for
from suite.lab import Host, Lab, classes, group
from suite.load import offering, preload

RACKS: Json = {"clusters": {"use": {"hosts": 8, "racks": 4}}}
LOST_RACK = "r4"
STEADY_SECONDS = 15
MIB = 1 << 20


def killed(bench: Bench) -> Json:
    """Kills one rack of four, and follows the repair, which begins after a minute."""
    with group(bench, RACKS) as lab, offering(lab, _workload(lab), 20, 105) as load:
        load.wait_until(STEADY_SECONDS)
        lost = time.time()
        _signal(_lost_hosts(lab), signal.SIGKILL)
        began, ended = _repair(lab)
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
        _signal(_lost_hosts(lab), signal.SIGSTOP)
        report = load.report()
    return {
        "longestWriteSeconds": report.longest("write") / 1000,
        "refused": report.refused,
        "evicted": report.evicted,
    }


def frozen_readings(bench: Bench) -> Json:
    """Kills that rack while the controller believes that three nearly full hosts are empty."""
    quota, threshold = 1024, 450
    small = ["use/h1", "use/h2", "use/h3"]
    strict = classes()
    strict["inventory"]["rules"] = ["at most 1 per rack", f"freedisk > {threshold}MiB"]
    topology = RACKS | {
        "classes": strict,
        "frozen-disk-readings": True,
        "hosts": {host: {"quota": f"{quota}MiB"} for host in small},
    }
    # Each host starts with about 480 MiB. An even repair would bring it to 640.
    data = {"mode": "cycles", "objects": 40_000, "cycle-state": "32KiB"}
    with group(bench, topology) as lab:
        preload(lab, data)

        def free() -> list[float]:
            return [quota - _used_mib(host) for host in lab.hosts() if host.id in small]

        before = free()
        _signal(_lost_hosts(lab), signal.SIGKILL)
        _repair(lab)
        after = free()
    return {
        "thresholdMiB": threshold,
        "leastFreeBeforeMiB": min(before),
        "leastFreeAfterMiB": min(after),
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
        catch_up = wait_for("catching up", lambda: _backlog(lab)[0] == 0, 300, every=0.5)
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


def _lost_hosts(lab: Lab) -> list[Host]:
    return [host for host in lab.hosts() if host.rack == LOST_RACK]


def _signal(hosts: Iterable[Host], number: signal.Signals) -> None:
    """Not through `lab`, whose commands would reach a rack's hosts half a second apart."""
    for host in hosts:
        os.kill(host.pid, number)


def _repair(lab: Lab) -> tuple[float, float]:
    """When copying began and ended."""
    wait_for("a backlog", lambda: _backlog(lab)[1] > 0, 30, every=0.5)
    wait_for("copying to begin", lambda: _backlog(lab)[1] == 0, 120, every=0.5)
    began = time.time()
    wait_for("the repair", lambda: _backlog(lab)[0] == 0, 600, every=0.5)
    return began, time.time()


def _backlog(lab: Lab) -> tuple[int, int]:
    """Replicas to copy, and those of them that wait for their host to return."""
    status = ask(lab.hosts()[0], "/v1/repair")
    return status["replicasToCopy"], status["replicasWaiting"]


def _used_mib(host: Host) -> float:
    command: list[Word] = ["du", "--summarize", "--bytes", host.data]
    return int(run(command).split()[0]) / MIB
