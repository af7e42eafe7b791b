"""Starves hosts of CPU, by letting them run only in short bursts."""

import os
import random
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial

from .crew import Crew
from .lab import Host

BURST = 0.1


@contextmanager
def starved(machines: list[list[Host]], longest: float, dice: random.Random) -> Iterator[None]:
    """The hosts of one machine stop together, for up to `longest` seconds at a time."""
    with Crew() as crew:
        for hosts in machines:
            crew.repeat(partial(_stall, hosts, longest, random.Random(dice.random())), BURST)
        yield


def _stall(hosts: list[Host], longest: float, dice: random.Random) -> None:
    for host in hosts:
        host.signal(signal.SIGSTOP)
    time.sleep(dice.uniform(0, longest))
    for host in hosts:
        host.signal(signal.SIGCONT)


def pin(pid: int, cores: set[int]) -> None:
    """All its threads."""
    for thread in os.listdir(f"/proc/{pid}/task"):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)
