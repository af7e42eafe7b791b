"""The standard workload on one cluster of many hosts, where calls have little to share."""

import random
import time
from contextlib import AbstractContextManager
from statistics import mean, median

from suite import usage
from suite.api import ask
from suite.bench import Bench, Json
from suite.lab import Lab, classes, group
from suite.load import Report, offering, preload
from suite.machine import cpu_seconds
from suite.sections.sick import WELL

# The target's 133 activations a second on each host.
LIGHT_HOSTS = 15
LIGHT_RATE = 2_000
# Fixed, since one bad window would end a search for the greatest rate.
RATES = (4_000, 8_000, 16_000, 28_000)
SETTLING_SECONDS = 3
CALM_SECONDS = 15


def cluster(bench: Bench, hosts: int, java_options: str = "") -> AbstractContextManager[Lab]:
    inventory = classes()["inventory"]
    topology = {
        "clusters": {"use": {"hosts": hosts, "racks": 5}},
        "classes": {"inventory": inventory, "escrow": inventory},
        "java-options": ["-XX:ActiveProcessorCount=2"],
    }
    return group(bench, topology, java_options)


def standard(rate: int) -> Json:
    return {"rate": rate, "objects": 60 * rate}


def light(bench: Bench) -> Json:
    """An activation's CPU, packets and flushes, at 133 a second on each of 15 hosts."""
    with cluster(bench, LIGHT_HOSTS) as lab:
        return _cost(lab, standard(LIGHT_RATE), bench.seconds(30, 45), bench.seconds(15, 30))


def capacity(bench: Bench) -> Json:
    """What nine hosts serve, how promptly and at what cost, at each of four fixed rates."""
    step = SETTLING_SECONDS + bench.seconds(10, 20)
    spans = {rate: (at * step + SETTLING_SECONDS, (at + 1) * step) for at, rate in enumerate(RATES)}
    workload = standard(LIGHT_RATE) | {
        "rate": RATES[0],
        "steps": [{"from": f"{at * step}s", "rate": rate} for at, rate in enumerate(RATES) if at],
    }
    with cluster(bench, 9) as lab, offering(lab, workload, 30, step * len(RATES)) as load:
        used = {rate: usage.measure_between(load, *span) for rate, span in spans.items()}
        report = load.report()
    return {
        str(rate): _step(report, load.start() + since, load.start() + until, used[rate])
        for rate, (since, until) in spans.items()
    }


def cluster_size(bench: Bench) -> Json:
    """500 activations a second on 15 hosts, and on 214 if 32 cores and 60 GiB are there."""
    most = min(214, bench.machine.scaled(214), bench.machine.memory_mib // 280)
    small, large = (_at_size(bench, hosts) for hosts in (15, most))
    return {
        "writeP50Ratio": large["p50Ms"]["write"] / small["p50Ms"]["write"],
        "localP99Ratio": large["p99Ms"]["local"] / small["p99Ms"]["local"],
        "small": small,
        "large": large,
    }


def noisy_hosts(bench: Bench) -> Json:
    """Of 20 hosts, two send 25 ms late half of the time, and each other one for a second in 100."""
    noisy_seconds = bench.seconds(45, 75)
    with (
        cluster(bench, 20) as lab,
        offering(lab, standard(1_000), bench.seconds(30, 45), CALM_SECONDS + noisy_seconds) as load,
    ):
        load.wait_until(CALM_SECONDS)
        repairs = _wander(lab, noisy_seconds)
        report = load.report()
    noise_began = load.start() + CALM_SECONDS
    windows = report.seconds(noise_began, noise_began + noisy_seconds - 5)
    return {
        "calmP99Ms": report.typical_5s(noise_began),
        "noisyP99Ms": median(second["localP99Next5sMs"] for second in windows),
        "worstP99Ms": report.worst_5s(noise_began, noise_began + noisy_seconds),
        "shareOfShardsShort": mean(map(_share_short, repairs)),
        "mostShardsAtOneCopy": max(repair["shardsAtOneCopy"] for repair in repairs),
        "refused": report.refused,
    }


def _cost(lab: Lab, workload: Json, warmup: int, seconds: int, *more: str) -> Json:
    with offering(lab, workload, warmup, seconds, *more) as load:
        used = usage.measure(load)
        report = load.report()
    return {
        "perSecond": report.rate,
        **used.each(report.count("generator-lag")),
        "p50Ms": {wait: report.p50(wait) for wait in ("local", "write")},
        "p99Ms": report.p99s("local", "write", "generator-lag"),
        "refused": report.refused,
    }


def _step(report: Report, since: float, until: float, used: usage.Usage) -> Json:
    seconds = report.seconds(since, until)
    served = sum(second["served"] for second in seconds)
    return {
        "perSecond": served / len(seconds),
        "refused": sum(second["refused"] for second in seconds),
        "localP50Ms": median(second["localP50Ms"] for second in seconds),
        "worstP99Ms": report.worst_5s(since, until),
    } | used.each(served)


def _at_size(bench: Bench, count: int) -> Json:
    with cluster(bench, count, "-XX:TieredStopAtLevel=1") as lab:
        preload(lab, standard(500))
        before = {host: cpu_seconds([host.pid]) for host in lab.hosts()}
        cost = _cost(
            lab, standard(500), bench.seconds(20, 45), bench.seconds(15, 30), "--skip-preload"
        )
        used = {host.id: cpu_seconds([host.pid]) - spent for host, spent in before.items()}
        voters = ask(lab.hosts()[0], "/v1/cluster")["voters"]
    voter = median(used[f"use/{name}"] for name in voters)
    return {"hosts": count, "voterCpuOverHost": voter / median(used.values())} | cost


def _wander(lab: Lab, seconds: int) -> list[Json]:
    """Gives the state of repair at each second."""
    dice, hosts = random.Random(1), lab.hosts()
    wandering = dice.sample(hosts, 2)
    late = dict.fromkeys(hosts, False)
    repairs = []
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for host in hosts:
            if dice.random() < (0.3 if host in wandering else 1 if late[host] else 0.01):
                late[host] = not late[host]
                ask(host, "/v1/lab/slow", WELL | {"lateMs": 25 * late[host]})
        repairs.append(ask(hosts[0], "/v1/repair"))
        time.sleep(1)
    return repairs


def _share_short(repair: Json) -> float:
    whole, shards = (
        sum(each[key] for each in repair["classes"]) for key in ("conforming", "shards")
    )
    return float(1 - whole / shards)
