"""What each rule was tried on, and what broke it."""

from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable
from typing import TypeVar

T = TypeVar("T")
K = TypeVar("K", bound=Hashable)


class Tally:
    def __init__(self) -> None:
        self.checked: Counter[str] = Counter()
        self.broken: dict[str, list[str]] = {}

    def check(self, rule: str, holds: object, *evidence: object) -> None:
        self.checked[rule] += 1
        if not holds:
            self.broken.setdefault(rule, []).append(" ".join(map(str, evidence)))


def grouped(items: Iterable[T], key: Callable[[T], K]) -> defaultdict[K, list[T]]:
    groups: defaultdict[K, list[T]] = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups
