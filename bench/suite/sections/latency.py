"""The standard workload on three hosts: the greatest load, half of it, and too much."""

import math
from statistics import mean, median

from suite import peers
from suite.bench import Bench, Json, say
from suite.lab import Lab, three_servers
from suite.load import Report, offer
from suite.machine import SERVERS

# A load is sustained while the queue does not grow. One 10% too great passes this in two seconds.
SUSTAINED_P50_MS = 100
FIRST_RATE = 24_000
STEP = 1.5
OVERLOAD = 2.5
CALM_SECONDS = 5
BURST_SECONDS = 10


def half_load(bench: Bench) -> Json:
    """Local p99 at half of the greatest load, against two round trips and a synced append."""
    with three_servers(bench) as lab:
        greatest = _greatest_load(lab)
        report = _offer(lab, greatest / 2, warmup=8, seconds=bench.seconds(15, 30))
    floor = peers.measure(bench, "floor", 2, bench.seconds(5, 10), "--writers", SERVERS)
    return {
        "greatestLoad": greatest,
        "localP50Ms": report.p50("local"),
        "p99Ms": report.p99s("local", "write", "take-over", "generator-lag"),
        "refused": report.refused,
        "floorP50Ms": floor["p50Ms"],
        "floorP99Ms": floor["p99Ms"],
        "localP99VsFloor": report.p99("local") / floor["p99Ms"],
    }


def bare(bench: Bench) -> Json:
    """The same calls and bytes as `latency`, through the protocol's hops and syncs alone."""
    greatest = bench.figures.get("latency", {}).get("greatestLoad") or bench.machine.scaled(32_000)
    options = ["--rate", round(greatest / 2), "--clients", bench.machine.load_threads()]
    return peers.measure(bench, "bare", 4, bench.seconds(15, 30), *map(str, options))


def overload(bench: Bench) -> Json:
    """Half of the greatest load throughout, and a burst that makes it 2.5 times."""
    with three_servers(bench) as lab:
        greatest = bench.figures.get("latency", {}).get("greatestLoad") or _greatest_load(lab)
        steps = [
            {"from": f"{CALM_SECONDS}s", "rate": greatest * OVERLOAD},
            {"from": f"{CALM_SECONDS + BURST_SECONDS}s", "rate": greatest / 2},
        ]
        workload = _workload(lab, greatest / 2) | {"steps": steps}
        report = offer(lab, workload, 15, CALM_SECONDS + BURST_SECONDS + 20)
    series = report.json["series"]
    ends = CALM_SECONDS + BURST_SECONDS
    normal = 2 * median(second["localP99Ms"] for second in series[:CALM_SECONDS])
    calm = [at for at in range(ends, len(series)) if series[at]["localP99Ms"] <= normal]
    recovered = min(calm, default=len(series))
    # Calls count by when they were due, so the burst's grants are spread over the recovery too.
    served = mean(second["granted"] for second in series[CALM_SECONDS:recovered])
    return {
        "greatestLoad": greatest,
        "servedShareOfGreatest": served / greatest,
        "recoverySeconds": recovered - ends if calm else None,
        "refused": report.refused,
        "evicted": report.evicted,
    }


def _greatest_load(lab: Lab) -> float:
    rate = lab.bench.machine.scaled(FIRST_RATE)
    _offer(lab, rate / 2, warmup=0, seconds=8, preload=True)
    return greatest_load(lab, _workload(lab, rate))


def greatest_load(lab: Lab, preloaded: Json) -> float:
    """Steps until one load is sustained and one is not, then halves the gap twice: within 11%."""

    def sustained(rate: float) -> bool:
        report = offer(lab, preloaded | {"rate": rate}, 2, 3, "--skip-preload")
        say(f"{rate:.0f}/s: local p50 {report.p50('local')} ms, {report.refused} refused")
        return report.refused == 0 and report.p50("local") < SUSTAINED_P50_MS

    rate: float = lab.bench.machine.scaled(FIRST_RATE)
    rising = sustained(rate)
    factor = STEP if rising else 1 / STEP
    while sustained(rate * factor) == rising:
        rate *= factor
    low, high = sorted([rate, rate * factor])
    for _ in range(2):
        middle = math.sqrt(low * high)
        low, high = (middle, high) if sustained(middle) else (low, middle)
    return low


def _offer(lab: Lab, rate: float, warmup: int, seconds: int, preload: bool = False) -> Report:
    options = [] if preload else ["--skip-preload"]
    return offer(lab, _workload(lab, rate), warmup, seconds, *options)


def _workload(lab: Lab, rate: float) -> Json:
    return {"objects": lab.bench.machine.scaled(300_000), "rate": rate}
