"""What only a large group meets: views that stay mixed, and a controller with a thousand hosts."""

import os
import re
import signal
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from statistics import median

from suite import world
from suite.api import ask, game_server
from suite.bench import Bench, Json, sleep_until, wait_for
from suite.lab import Host, Lab, group
from suite.load import offering
from suite.machine import cpu_seconds
from suite.sections.change import HEIR, JOINED, RETIRED, SPARE, STAYING

# A host's lease is renewed only once it has its cluster's version, so leases are lengthened too.
SLOW_NEWS = {
    "forward-on-receipt": False,
    "gossip-interval": "60s",
    "host-lease": "160s",
    "standing": "160s",
}
STEADY_SECONDS = 20
RENEWAL_SECONDS = 40

MOST_HOSTS = 1000
HOST_MIB = 100
# Many hosts share a core, the system's threads, and the pages of Java's cache of classes.
CROWDED = (
    "-XX:TieredStopAtLevel=1 -XX:-UseG1GC -XX:+UseSerialGC -Xms40m -Xmn12m"
    " -XX:-UseTransparentHugePages -XX:+UnlockDiagnosticVMOptions -XX:ArchiveRelocationMode=0"
)
IDLE_SECONDS = 15
LOSS_SECONDS = 30


def mixed_views(bench: Bench) -> Json:
    """Adds and retires a cluster under load, with gossip on a slow timer alone."""
    topology = world.topology(bench, [*JOINED, SPARE]) | {"joined": JOINED, "settings": SLOW_NEWS}
    workload = world.workload(JOINED, bench.machine.scaled(3_000))
    seconds = STEADY_SECONDS + 4 * RENEWAL_SECONDS
    with group(bench, topology) as lab, offering(lab, workload, 60, seconds) as load:
        operator = lab.hosts(HEIR)[0]
        load.wait_until(STEADY_SECONDS)
        added = _after_renewals(lab)
        ask(operator, "/v1/config/add", {"clusters": [SPARE]})
        wait_for("settling", lambda: ask(operator, "/v1/config/status")["settled"], 150, every=1)
        retired = _after_renewals(lab)
        ask(operator, "/v1/config/retire", {"clusters": [RETIRED], "heir": HEIR})
        report = load.report(*STAYING)
        seen = [_logged(lab.hosts(), f"configuration {version}:") for version in (2, 3)]
    steady = report.typical_5s(before=added)
    figures: Json = {"steadyP99Ms": steady, "steadyWorstRatio": report.worst_5s(0, added) / steady}
    spans = [("add", added, retired), ("retire", retired, time.time())]
    for (change, since, until), times in zip(spans, seen, strict=True):
        figures[change] = {
            "mixedSeconds": times[-1] - times[0],
            "hostsBehindAfter20Seconds": sum(at > times[0] + 20 for at in times),
            "p99Ratio": report.worst_5s(since, until) / steady,
            "refused": sum(second["refused"] for second in report.seconds(since, until)),
        }
    return figures | {"evicted": report.evicted, "incidents": report.json["total"]["incidents"]}


def _after_renewals(lab: Lab) -> float:
    """Waits until hosts have just renewed, which they do in step with their leader's election."""
    elected = _logged(lab.hosts(), "leads its controller")[-1]
    time.sleep((elected + 3 - time.time()) % RENEWAL_SECONDS)
    return time.time()


def large_cluster(bench: Bench) -> Json:
    """Kills the leader's rack, one of eight, in the largest cluster that the machine holds."""
    machine = bench.machine
    count = min(MOST_HOSTS, machine.memory_mib // HOST_MIB, 40 * len(machine.cores))
    topology = {
        "clusters": {"usc": {"hosts": count, "racks": 8}},
        # For the hosts alone: the lab needs every core to start so many.
        "java-options": ["-XX:ActiveProcessorCount=2"],
    }
    began = time.time()
    with group(bench, topology, CROWDED, while_starting=_set_voters_apart) as lab:
        figures: Json = {"hosts": count, "upSeconds": time.time() - began}
        figures["markedDownStarting"] = len(_logged(lab.hosts(), "is down"))
        figures["leasesLostStarting"] = len(_logged(lab.hosts(), "no longer active"))
        leader, voters = _controller(lab)
        time.sleep(5)
        figures["idle"] = _idle(lab, leader, voters)
        return figures | _lose_rack(lab, leader.rack)


def _controller(lab: Lab) -> tuple[Host, list[Host]]:
    hosts = {host.id.partition("/")[2]: host for host in lab.hosts()}
    cluster = ask(lab.hosts()[0], "/v1/cluster")
    return hosts[cluster["leader"]], [hosts[name] for name in cluster["voters"]]


def _set_voters_apart(lab: Lab) -> None:
    """A real leader does not share its core with forty others, so the voters get an eighth."""

    def formed() -> bool:
        started = (lab.folder / "hosts.json").exists()
        return started and bool(_logged(lab.hosts()[:1], "configuration 1:"))

    wait_for("the cluster to form", formed, 300, every=0.5)
    cores = lab.bench.machine.cores
    apart = max(1, len(cores) // 8)
    _, voters = _controller(lab)
    for host in lab.hosts():
        for task in Path(f"/proc/{host.pid}/task").iterdir():
            with suppress(ProcessLookupError):
                share = cores[:apart] if host in voters else cores[apart:] or cores
                os.sched_setaffinity(int(task.name), share)


def _idle(lab: Lab, leader: Host, voters: list[Host]) -> Json:
    spent = _meter(lab.hosts())
    time.sleep(IDLE_SECONDS)
    percent = {host: 100 * seconds / IDLE_SECONDS for host, seconds in spent().items()}
    kinds = {"leader": [leader], "voter": [each for each in voters if each != leader]}
    return {
        kind: {
            "corePercent": median(percent[host] for host in hosts),
            "residentMiB": median(map(_resident_mib, hosts)),
        }
        for kind, hosts in (kinds | {"median": lab.hosts()}).items()
    }


def _lose_rack(lab: Lab, rack: str) -> Json:
    doomed = [host for host in lab.hosts() if host.rack == rack]
    others = [host for host in lab.hosts() if host.rack != rack]
    spent = _meter(others)
    lost = time.time()
    for host in doomed:
        os.kill(host.pid, signal.SIGKILL)
    witness = others[-1]
    wait_for("the news", lambda: {host.id for host in doomed} <= _known_down(witness), 60, 0.5)
    wait_for("the shards", lambda: ask(witness, "/v1/repair")["unavailableShards"] == 0, 120, 0.5)
    available = time.time() - lost
    busy = spent()
    sleep_until(lost + LOSS_SECONDS)
    elected = _logged(others, "leads its controller", lost)
    names = "|".join(host.id for host in others)
    with game_server(others[0]) as server:
        for number in range(100):
            server.visit(f"inventory/after-{number}", 0)
    return {
        "electedSeconds": elected[0] - lost,
        "elections": len(elected),
        "availableSeconds": available,
        "busiestHostCpuSeconds": max(busy.values()),
        "medianHostCpuSeconds": median(busy.values()),
        "healthyMarkedDown": len(_logged(others, f"({names})\\b.* is down", lost)),
        "healthyReplaced": len(_logged(others, f"Replacing ({names})\\b", lost)),
        "leasesLost": len(_logged(others, "no longer active", lost)),
    }


def _known_down(host: Host) -> set[str]:
    return {f"usc/{each['name']}" for each in ask(host, "/v1/cluster")["hosts"] if not each["up"]}


def _meter(hosts: Sequence[Host]) -> Callable[[], dict[Host, float]]:
    before = {host: cpu_seconds([host.pid]) for host in hosts}
    return lambda: {host: cpu_seconds([host.pid]) - then for host, then in before.items()}


def _resident_mib(host: Host) -> int:
    pages = int(Path(f"/proc/{host.pid}/statm").read_text().split()[1])
    return pages * os.sysconf("SC_PAGESIZE") >> 20


def _logged(hosts: Sequence[Host], words: str, since: float = 0) -> list[float]:
    """When each line with those words was written, in order."""
    line = re.compile(rf"^(\d\S+) .* - .*?{words}", re.MULTILINE)
    times = [
        datetime.fromisoformat(found[1]).timestamp()
        for host in hosts
        for found in line.finditer((host.data.parent / "host.log").read_text())
    ]
    return sorted(at for at in times if at >= since)
