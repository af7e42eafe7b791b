"""Threads, and waiting."""

import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Self, TypeVar

from .record import now

T = TypeVar("T")
R = TypeVar("R")


class Crew:
    """Repeats steps in threads until the block ends. A step's exception fails the run."""

    def __init__(self) -> None:
        self.stopping = threading.Event()
        self._pool = ThreadPoolExecutor(64)
        self._loops: list[Future[None]] = []

    def repeat(self, step: Callable[[], object], rest: float) -> None:
        def loop() -> None:
            while not self.stopping.is_set():
                step()
                self.stopping.wait(rest)

        self._loops.append(self._pool.submit(loop))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stopping.set()
        self._pool.shutdown()
        for loop in self._loops:
            loop.result()


def together(job: Callable[[T], R], items: Iterable[T]) -> list[R]:
    with ThreadPoolExecutor(32) as pool:
        return list(pool.map(job, items))


def until(attempt: Callable[[], str], deadline: float) -> str:
    """Repeats an attempt, which says why it failed. One begun after the deadline is the last."""
    while True:
        last = now() >= deadline
        failure = attempt()
        if last or not failure:
            return failure
        time.sleep(0.2)
