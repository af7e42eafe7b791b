#!/usr/bin/env python3
"""Races rules for setting slow hosts aside, on the stolen time of 225 modelled machines.

It models the rule alone: a host is found slow while enough of its machine's time is stolen.
"""

import math
import random
from collections.abc import Iterator
from statistics import mean, median

MACHINES, SECONDS, STEP = 225, 420, 0.25
HOSTS = 2 * MACHINES
# Gives the unbounded rule nearly the 768 verdicts of the real run.
SLOW_ABOVE = 0.42
SICK, SICK_FROM = range(0, 10, 2), 200


def stolen(dice: random.Random) -> Iterator[float]:
    usual, drift = 0.075 * dice.lognormvariate(0, 0.77), dice.gauss(0, 1)
    kept = math.exp(-STEP / 9)
    while True:
        yield min(0.6, usual * math.exp(0.8 * drift))
        drift = kept * drift + math.sqrt(1 - kept * kept) * dice.gauss(0, 1)


def allows(rule: str, debt: float, score: float) -> bool:
    return {
        "no verdicts": False,
        "after 1.5 s": score >= 1.5,
        "3, and one a minute": debt <= 2,
        "4.5, and one in 10 s": debt <= 3.5,
        "3, then doubling": debt <= 2 or score >= 1.5 * 2 ** max(0, debt - 3),
    }[rule]


def run(rule: str, seed: int) -> tuple[int, float, list[float]]:
    """Verdicts; the share of hosts that serve while slow; how long each sick host stayed."""
    machines = [stolen(random.Random(seed * 1000 + at)) for at in range(MACHINES)]
    scores, relapses = [0.0] * HOSTS, [0] * HOSTS
    proof_left: dict[int, float] = {}
    stayed = dict.fromkeys(SICK, math.inf)
    debt, verdicts, serving_slow = 0.0, 0, 0
    for step in range(int(SECONDS / STEP)):
        now, shares = step * STEP, [next(each) for each in machines]
        debt = max(0, debt - STEP / (10 if "10 s" in rule else 60))
        slow = {
            host
            for host in range(HOSTS)
            if shares[host // 2] > SLOW_ABOVE or (host in SICK and now >= SICK_FROM)
        }
        for host in list(proof_left):
            proof_left[host] = 3 * 4 ** relapses[host] if host in slow else proof_left[host] - STEP
            if proof_left[host] <= 0:
                del proof_left[host]
                relapses[host] = min(4, relapses[host] + 1)
        accused = slow - proof_left.keys()
        scores = [s * 0.5 ** (STEP / 30) + STEP * (h in accused) for h, s in enumerate(scores)]
        serving_slow += len(accused)
        for host in sorted(accused, key=lambda host: -scores[host]):
            if allows(rule, debt, scores[host]):
                debt, verdicts, scores[host] = debt + 1, verdicts + 1, 0
                proof_left[host] = 3 * 4 ** relapses[host]
            if host in SICK and host in proof_left and now >= SICK_FROM:
                stayed[host] = min(stayed[host], now - SICK_FROM)
    return verdicts, serving_slow / HOSTS / (SECONDS / STEP), sorted(stayed.values())


for name in ("no verdicts", "after 1.5 s", "3, and one a minute", "4.5, and one in 10 s",
             "3, then doubling"):  # fmt: skip
    runs = [run(name, seed) for seed in range(1, 6)]
    first, last = (median(stayed[at] for _, _, stayed in runs) for at in (0, -1))
    print(
        f"{name}: {mean(each[0] for each in runs):.0f} verdicts;"
        f" {100 * mean(each[1] for each in runs):.2f}% of hosts serve while slow;"
        f" of five sick hosts the first leaves after {first:.0f} s, the last after {last:.0f}"
    )
