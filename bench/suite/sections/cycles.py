"""Cycles (activate, write, release) for each second of the servers' CPU time."""

from collections.abc import Sequence
from dataclasses import replace

from suite import peers, usage, world
from suite.bench import Bench, Json
from suite.lab import Lab, classes, group, pin, three_servers
from suite.load import offering
from suite.machine import SERVERS, cpu_seconds

# As many objects as the peers keep, and as many calls in flight as SOFAJRaft is given.
OBJECTS = 128_000
IN_FLIGHT = 4_000
# Seconds until the compiler has gone quiet.
WARM_UP = 25


def cycle(lab: Lab, changes: Json, warmup: int, seconds: int) -> Json:
    workload = {"mode": "cycles", "objects": OBJECTS, "concurrency": IN_FLIGHT} | changes
    with offering(lab, workload, warmup, seconds) as load:
        load.wait_until(0)
        before, generator = usage.cpu_by_thread(lab), cpu_seconds([load.process.pid])
        cpu = load.server_cpu_seconds()
        by_thread = usage.cpu_by_thread(lab) - before
        generator = cpu_seconds([load.process.pid]) - generator
        report = load.report()
    cycles = report.count("cycle")
    return {
        "cpuMicros": usage.micros_each(by_thread, cycles),
        "cyclesPerCoreSecond": cycles / cpu,
        "cyclesPerSecond": cycles / seconds,
        "serverCores": cpu / seconds,
        "generatorCores": generator / seconds,
        "activateP99Ms": report.p99("local"),
        "refused": report.refused,
    }


def tenure(bench: Bench) -> Json:
    """Three hosts in a closed loop, rewriting each object often enough that compaction runs."""
    with three_servers(bench) as lab:
        return cycle(lab, {}, warmup=WARM_UP, seconds=bench.seconds(15, 30))


def write_and_release(bench: Bench) -> Json:
    """The same, writing and releasing in one call."""
    with three_servers(bench) as lab:
        return cycle(
            lab, {"write-and-release": True}, warmup=WARM_UP, seconds=bench.seconds(15, 30)
        )


def with_tls(bench: Bench) -> Json:
    """The same, with mutual TLS on every connection."""
    with three_servers(bench, tls=True) as lab:
        return cycle(lab, {}, warmup=WARM_UP, seconds=bench.seconds(15, 30))


def one_thread(bench: Bench) -> Json:
    """The same, with hosts told that they have two processors, too few for a second thread."""
    with three_servers(bench, "-XX:ActiveProcessorCount=2") as lab:
        return cycle(lab, {}, warmup=WARM_UP, seconds=bench.seconds(15, 30))


def survive(bench: Bench) -> Json:
    """The same in two regions of three hosts, each the other's standby: `survive: cluster`."""
    regions = world.REGIONS[:2]
    with group(bench, world.topology(bench, regions, "cluster")) as lab:
        changes: Json = {"clusters": {name: {} for name in regions}, "concurrency": IN_FLIGHT // 2}
        return cycle(lab, changes, warmup=WARM_UP, seconds=bench.seconds(10, 30))


def one_host(bench: Bench) -> Json:
    """The same on one host with one replica, on two cores and on twelve."""

    def on(count: int) -> Json:
        cores = bench.machine.cores
        topology = {
            "clusters": {"use": {"hosts": 1}},
            "classes": classes(replicas=1),
            "java-options": [f"-XX:ActiveProcessorCount={count}"],
        }
        with group(bench, topology) as lab:
            pin(lab.hosts()[0], cores[:count])
            return _outrun(lab, cores[count:] or cores, IN_FLIGHT * (count // 4 or 1))

    return {f"{count}Cores": on(count) for count in (2, 12)}


def eight_cores(bench: Bench) -> Json:
    """The same on three hosts of eight cores, and so of five shard loops each."""
    machine = replace(bench.machine, most_cores_per_server=8)
    options = ["-XX:ActiveProcessorCount=8"]
    topology = {"clusters": {"use": {"hosts": SERVERS}}, "java-options": options}
    with group(bench, topology) as lab:
        for host, cores in zip(lab.hosts(), machine.server_cores(), strict=True):
            pin(host, cores)
        return _outrun(lab, machine.client_cores(), 4 * IN_FLIGHT)


def aeron_on_eight_cores(bench: Bench) -> Json:
    """Tuned Aeron Cluster on those cores."""
    machine = replace(bench.machine, most_cores_per_server=8)
    return _java_peer(replace(bench, machine=machine), "aeron", "--tuned")


def _outrun(lab: Lab, client_cores: Sequence[int], in_flight: int) -> Json:
    apart = replace(lab, client_cores=client_cores, outruns_clients=True)
    return cycle(apart, {"concurrency": in_flight}, WARM_UP, lab.bench.seconds(10, 30))


def etcd(bench: Bench) -> Json:
    """The same cycles on etcd 3.5, one object a transaction."""
    return peers.cycles(bench, "etcd", 3)


def jraft(bench: Bench) -> Json:
    """The same cycles on a bare state machine over SOFAJRaft."""
    return _shipped_and_tuned(bench, "jraft") | {
        "segmentLog": _java_peer(bench, "jraft", "--tuned", "--segment-log")
    }


def aeron(bench: Bench) -> Json:
    """The same machine over Aeron Cluster, with syncing on."""
    return _shipped_and_tuned(bench, "aeron")


def ratis(bench: Bench) -> Json:
    """The same machine over Apache Ratis."""
    return _shipped_and_tuned(bench, "ratis")


def batched_peers(bench: Bench) -> Json:
    """The peers, when their callers put many objects in each call."""
    return {"etcd": peers.cycles(bench, "etcd", 3, "--batched")} | {
        peer: _java_peer(bench, peer, "--tuned", "--batched")
        for peer in ("jraft", "aeron", "ratis")
    }


def _shipped_and_tuned(bench: Bench, peer: str) -> Json:
    return _java_peer(bench, peer) | {"tuned": _java_peer(bench, peer, "--tuned")}


def _java_peer(bench: Bench, peer: str, *options: str) -> Json:
    heap = bench.machine.heap_mib(SERVERS, most=6144)
    return peers.cycles(bench, peer, WARM_UP, "--heap", f"{heap}m", *options)
