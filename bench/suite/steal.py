"""Takes time from cores as a hypervisor does. The schedule is that of the simulator's `Noise`."""

import math
import multiprocessing
import os
import random
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from suite.bench import run

MEDIAN_STOLEN = 0.075
SPREAD_OF_MACHINES = 0.77
SPREAD_IN_TIME = 0.8
DRIFT_SECONDS = 9
STEP_SECONDS = 0.25
MOST_STOLEN = 0.6
MEAN_STALL_SECONDS = 0.004


def require_real_time() -> None:
    """Fails unless this user may run at real-time priority, as root may."""
    run(["chrt", "--fifo", "1", "true"])


@contextmanager
def stealing(machines: Sequence[Sequence[int]], seconds: float) -> Iterator[None]:
    """A machine's cores lose the same share, each at its own moments. It ends by itself."""
    began = time.monotonic()
    thieves = [
        multiprocessing.Process(target=_steal, args=(core, seed, began, began + seconds))
        for seed, cores in enumerate(machines)
        for core in cores
    ]
    for thief in thieves:
        thief.start()
    try:
        yield
    finally:
        for thief in thieves:
            thief.kill()
            thief.join()


def _shares(seed: int) -> Iterator[float]:
    """One for each step. Two builds meet the same."""
    dice = random.Random(seed)
    usual = MEDIAN_STOLEN * dice.lognormvariate(0, SPREAD_OF_MACHINES)
    kept = math.exp(-STEP_SECONDS / DRIFT_SECONDS)
    drift = dice.gauss(0, 1)
    while True:
        yield min(MOST_STOLEN, usual * math.exp(SPREAD_IN_TIME * drift))
        drift = kept * drift + math.sqrt(1 - kept * kept) * dice.gauss(0, 1)


def _steal(core: int, seed: int, began: float, end: float) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    dice = random.Random(core)
    for step, share in enumerate(_shares(seed), 1):
        mean = MEAN_STALL_SECONDS / math.sqrt(1 - share)
        while time.monotonic() < began + step * STEP_SECONDS:
            time.sleep(dice.expovariate(share / (1 - share) / mean))
            until = time.monotonic() + mean * dice.lognormvariate(-0.32, 0.8)
            while time.monotonic() < until:
                pass
        if time.monotonic() > end:
            return
