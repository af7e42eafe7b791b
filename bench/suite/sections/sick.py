"""Slow, stopped and lost hosts under the standard workload. Each fault gets a new lab."""

import os
import random
import signal
import time
from collections import Counter
from collections.abc import Callable
from statistics import median

from suite.api import ask
from suite.bench import Bench, Json, sleep_until
from suite.lab import Host, Lab, group
from suite.load import offering
from suite.machine import cpu_seconds
from suite.sections.cycles import cycle

HOSTS = 15
TOPOLOGY: Json = {"clusters": {"use": {"hosts": HOSTS, "racks": 5}}, "shards": 256}
CALM_SECONDS = 7
SETTLING_SECONDS = 2

WELL: Json = {"lateMs": 0, "diskMs": 0, "stallMs": 0, "everyMs": 1000, "speed": 1}
LATE = WELL | {"lateMs": 20}
SLOW_DISK = WELL | {"diskMs": 40}
STALLS = WELL | {"stallMs": 200}
STARVED = WELL | {"stallMs": 45, "everyMs": 50}

# Deals a fault, and returns by the given second of the epoch.
Fault = Callable[[Lab, float], object]


def late(bench: Bench) -> Json:
    """One host of 15 sends 20 ms late."""
    return _measure(bench, lambda lab, _: _slow(follower(lab), LATE))


def late_leader(bench: Bench) -> Json:
    """The controller's leader does."""
    return _measure(bench, lambda lab, _: _slow(leader(lab), LATE))


def disk(bench: Bench) -> Json:
    """One host's syncs take 40 ms longer."""
    return _measure(bench, lambda lab, _: _slow(follower(lab), SLOW_DISK))


def stalls(bench: Bench) -> Json:
    """One host stands still for 0.2 s of each second."""
    return _measure(bench, lambda lab, _: _slow(follower(lab), STALLS))


def starved(bench: Bench) -> Json:
    """One host runs for only 5 ms in each 50."""
    return _measure(bench, lambda lab, _: _slow(follower(lab), STARVED))


def brief(bench: Bench) -> Json:
    """Twice a second some host stands still for 0.1 s, as in a collection."""

    def fault(lab: Lab, until: float) -> None:
        dice, hosts = random.Random(1), lab.hosts()
        while time.time() < until:
            pid = dice.choice(hosts).pid
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.1)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.4)

    return _measure(bench, fault)


def tenth(bench: Bench) -> Json:
    """Two hosts of 15 are sick in those ways, and every 5 s it is two others."""

    def fault(lab: Lab, until: float) -> None:
        dice, hosts = random.Random(1), lab.hosts()
        while time.time() < until:
            chosen = dice.sample(hosts, 2)
            for host in chosen:
                _slow(host, dice.choice([LATE, SLOW_DISK, STALLS, STARVED]))
            sleep_until(min(until, time.time() + 5))
            for host in chosen:
                _slow(host, WELL)

    return _measure(bench, fault)


def restart(bench: Bench) -> Json:
    """One host gets SIGTERM, and is started 10 s later."""

    def fault(lab: Lab, _: float) -> None:
        host = follower(lab)
        os.kill(host.pid, signal.SIGTERM)
        time.sleep(10)
        lab.control("kill", host.id)
        lab.control("start", host.id)

    return _measure(bench, fault, seconds=bench.seconds(25, 45))


def killed(bench: Bench) -> Json:
    """One host is killed."""
    return _measure(bench, lambda lab, _: lab.control("kill", follower(lab).id), seconds=8)


def rack(bench: Bench) -> Json:
    """A rack without the controller's leader goes silent."""
    return _measure(bench, lambda lab, _: silence(lab, follower(lab).rack), seconds=8)


def leaders_rack(bench: Bench) -> Json:
    """The leader's rack goes silent."""
    return _measure(bench, lambda lab, _: silence(lab, leader(lab).rack), seconds=8)


def disk_returns(bench: Bench) -> Json:
    """One host's syncs take 0.7 s longer, so it is replaced and should stay out."""
    very_slow = WELL | {"diskMs": 700}
    return _measure(bench, lambda lab, _: _slow(follower(lab), very_slow), seconds=25)


def half_speed(bench: Bench) -> Json:
    """Cycles a second on six hosts when three run at half speed, which would allow 75%."""
    # On a small machine all are slowed, or the quick would take the cores that the others leave.
    full = min(1, len(bench.machine.cores) / 24)
    topology = {"clusters": {"use": {"hosts": 6, "racks": 3}}, "shards": 256}
    scaled = bench.machine.scaled
    workload = {"objects": scaled(128_000), "concurrency": scaled(4_000)}
    with group(bench, topology) as lab:
        for host in lab.hosts():
            _slow(host, WELL | {"speed": full})
        well = cycle(lab, workload, bench.seconds(25, 40), 8)
        for host in lab.hosts()[:3]:
            _slow(host, WELL | {"speed": full / 2})
        slowed = cycle(lab, workload, 15, 8)
        counted = events(lab, "shard_")
    return {
        "wellCyclesPerSecond": well["cyclesPerSecond"],
        "slowedCyclesPerSecond": slowed["cyclesPerSecond"],
        "shareOfAllowed": slowed["cyclesPerSecond"] / well["cyclesPerSecond"] / 0.75,
        "setAside": counted["shard_host_set_aside"],
    }


def _measure(bench: Bench, fault: Fault, seconds: int = 0) -> Json:
    seconds = seconds or bench.seconds(15, 30)
    rate = bench.machine.scaled(2_000)
    workload = {"rate": rate, "objects": 20 * rate}
    with (
        group(bench, TOPOLOGY) as lab,
        offering(lab, workload, bench.seconds(15, 30), CALM_SECONDS + seconds) as load,
    ):
        load.wait_until(0)
        first = _usage(lab)
        load.wait_until(CALM_SECONDS - 0.5)
        calm, counted = _usage(lab), events(lab, "shard_")
        load.wait_until(CALM_SECONDS)
        began = load.start() + CALM_SECONDS
        fault(lab, began + seconds)
        load.wait_until(CALM_SECONDS + seconds)
        sick, counted = _usage(lab), events(lab, "shard_") - counted
        report = load.report()
    steady = report.typical_5s(before=began)
    later = [at["localP99Ms"] for at in report.seconds(began + SETTLING_SECONDS, began + seconds)]
    return {
        "steadyP99Ms": steady,
        "laterP99Ratio": median(later) / steady,
        "worst5sRatio": report.worst_5s(began, began + seconds) / steady,
        "p999Ms": report.json["total"]["waits"]["local"]["p999Ms"],
        "longestCallMs": max(report.longest("local"), report.longest("write")),
        "refused": report.refused,
        "evicted": report.evicted,
        "calmCpuMicros": _spent(first, calm) / (CALM_SECONDS - 0.5) / rate * 1e6,
        "sickCpuMicros": _spent(calm, sick) / (seconds + 0.5) / rate * 1e6,
        "p99MsEachSecond": " ".join(f"{at['localP99Ms']:.0f}" for at in report.json["series"]),
        "events": dict(sorted(counted.items())),
    }


def _usage(lab: Lab) -> dict[int, float]:
    """Seconds of CPU by process, so that one that ends takes nothing away from the rest."""
    return {host.pid: cpu_seconds([host.pid]) for host in lab.hosts()}


def _spent(before: dict[int, float], after: dict[int, float]) -> float:
    return sum(seconds - before.get(pid, 0) for pid, seconds in after.items())


def events(lab: Lab, prefix: str) -> "Counter[str]":
    """What the hosts have counted under names that begin so."""
    total: Counter[str] = Counter()
    for host in lab.hosts():
        counts = ask(host, "/v1/counters")
        total.update({name: n for name, n in counts.items() if name.startswith(prefix)})
    return total


def _slow(host: Host, how: Json) -> None:
    """Not through `lab slow`, which would take half a second to start."""
    ask(host, "/v1/lab/slow", how)


def silence(lab: Lab, name: str) -> None:
    lost = [host for host in lab.hosts() if host.rack == name]
    for host in lost:
        os.kill(host.pid, signal.SIGSTOP)
    for host in lost:
        lab.control("pause", host.id)


def leader(lab: Lab) -> Host:
    name = ask(lab.hosts()[0], "/v1/cluster")["leader"]
    return next(host for host in lab.hosts() if host.id == f"use/{name}")


def follower(lab: Lab) -> Host:
    leaders = leader(lab).rack
    return next(host for host in reversed(lab.hosts()) if host.rack != leaders)
