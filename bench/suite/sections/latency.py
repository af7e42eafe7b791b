"""The standard workload on three hosts: the greatest load, half of it, and too much."""

import math
import time
from datetime import UTC, datetime
from statistics import median

from suite import peers
from suite.bench import Bench, Json, say
from suite.lab import Lab, three_servers
from suite.load import Report, offer, offering
from suite.machine import SERVERS

# A load is sustained while the queue does not grow. One 10% too great passes this in two seconds.
SUSTAINED_P50_MS = 100
STEP = 1.5
OVERLOAD = 2.5
BURST_SECONDS = 10


def half_load(bench: Bench) -> Json:
    """Local p99 at half of the greatest load, against two round trips and a synced append."""
    with three_servers(bench) as lab:
        greatest = _greatest_load(lab)
        report = _offer(lab, greatest / 2, warmup=8, seconds=bench.seconds(20, 30))
    floor = peers.measure(bench, "floor", 3, 10, "--writers", SERVERS)
    return {
        "greatestLoad": greatest,
        "localP50Ms": report.p50("local"),
        "p99Ms": report.p99s("local", "write", "take-over", "generator-lag"),
        "refused": report.refused,
        "floorP50Ms": floor["p50Ms"],
        "floorP99Ms": floor["p99Ms"],
        "localP99VsFloor": report.p99("local") / floor["p99Ms"],
    }


def overload(bench: Bench) -> Json:
    """Half of the greatest load throughout, and a burst that makes it 2.5 times."""
    with three_servers(bench) as lab:
        greatest = bench.figures.get("latency", {}).get("greatestLoad") or _greatest_load(lab)
        _offer(lab, greatest / 2, warmup=0, seconds=5, preload=True)
        # Each of the two processes offers half of its workload's rate.
        calm = _workload(lab, greatest)
        rush = _workload(lab, greatest * (2 * OVERLOAD - 1))
        with offering(lab, calm, 5, BURST_SECONDS + 35, "--skip-preload", "--part", "1/2") as base:
            begins = math.ceil(max(base.start(), time.time()) + 10)
            at = datetime.fromtimestamp(begins, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
            options = ["--skip-preload", "--part", "2/2", "--start-at", at]
            burst = offer(lab, rush, 0, BURST_SECONDS, *options)
            return _recovery(base.report(), burst, begins, greatest)


def _recovery(base: Report, burst: Report, begins: int, greatest: float) -> Json:
    """Calls count by when they were due, so the grants are spread over the recovery as well."""
    ends = begins + BURST_SECONDS
    normal = 2 * median(second["localP99Ms"] for second in base.seconds(0, begins))
    calm = [at["epochSecond"] for at in base.seconds(ends, math.inf) if at["localP99Ms"] <= normal]
    recovered = min(calm, default=base.json["series"][-1]["epochSecond"] + 1)
    during = base.seconds(begins, recovered) + burst.seconds(begins, ends)
    served = sum(second["granted"] for second in during) / (recovered - begins)
    return {
        "greatestLoad": greatest,
        "servedShareOfGreatest": served / greatest,
        "recoverySeconds": recovered - ends,
        "recovered": bool(calm),
        "refused": base.refused + burst.refused,
        "evicted": base.evicted + burst.evicted,
    }


def _greatest_load(lab: Lab) -> float:
    """Steps until one load is sustained and one is not, then halves the gap twice: within 11%."""

    def sustained(rate: float) -> bool:
        report = _offer(lab, rate, warmup=3, seconds=3)
        say(f"{rate:.0f}/s: local p50 {report.p50('local')} ms, {report.refused} refused")
        return report.refused == 0 and report.p50("local") < SUSTAINED_P50_MS

    rate: float = lab.bench.machine.scaled(30_000)
    _offer(lab, rate / 2, warmup=0, seconds=8, preload=True)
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
