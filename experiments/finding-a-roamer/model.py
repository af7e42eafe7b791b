#!/usr/bin/env python3
"""Adds up the round trips of the standard workload, for each way of finding an object."""

import csv
import math
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

TABLE = Path(__file__).parents[2] / "cli/src/main/resources/io/tenure/cli/lab/regions.csv"
ROWS = list(csv.reader(line for line in TABLE.read_text().splitlines() if line[0] != "#"))
REGIONS = range(14)
TRIP = [[0 if a == b else float(ROWS[a + 1][b + 1]) for b in REGIONS] for a in REGIONS]
STANDBY = [sorted(trips)[1] for trips in TRIP]
WEIGHTS = [0.845**region for region in REGIONS]
TRAVELLERS = [math.ceil(4_000 * weight / sum(WEIGHTS)) for weight in WEIGHTS]
WARM_UP, MEASURED = 400_000, 1_000_000

Slots = list[list[int]]


@dataclass
class Traveller:
    home: int
    slot: int
    pointers: dict[int, int] = field(default_factory=dict)


@dataclass(frozen=True)
class Activation:
    """One that leaves its cluster."""

    kind: str
    at: int
    home: int = 0
    slot: int = 0
    pointer: int | None = None


def neighbour(region: int) -> int:
    distance = 1
    while distance < len(REGIONS) - 1 and random.random() < 0.5:
        distance += 1
    return (region + random.choice([distance, -distance])) % len(REGIONS)


def draw(count: int, travellers: dict[tuple[int, int], Traveller]) -> Iterator[Activation]:
    """As `tenure load` does."""
    for at in random.choices(REGIONS, WEIGHTS, k=count):
        if random.random() < 0.15:
            if random.random() < 0.03:
                yield Activation("escrow", at, neighbour(at))
            elif random.random() < 1 / 3:
                yield Activation("minted", at)
        elif random.random() < 0.005:
            yield Activation("new", at, slot=random.randrange(16))
        elif random.random() < 0.03:
            one = Traveller(at, 0)
            while one.home == at:
                origin = at if random.random() < 0.25 else neighbour(at)
                key = (origin, random.randrange(TRAVELLERS[origin]))
                one = travellers.setdefault(key, Traveller(origin, random.randrange(16)))
            yield Activation("inventory", at, one.home, one.slot, one.pointers.get(at))
            one.pointers[one.home] = at
            one.home = at


def place(cost: Callable[[list[float]], float]) -> Slots:
    """As `DirectorySlots` does, by the cost to a region of its sorted trips to a slot's copies."""
    slots: Slots = [[] for _ in range(16)]

    def rank(slot: list[int], new: int) -> tuple[bool, float, int]:
        load = sum(new in other for other in slots)
        total = sum(cost(sorted(TRIP[at][copy] for copy in [*slot, new])) for at in REGIONS)
        return load >= 8, total if slot else 0, load

    for slot in slots * 5:
        slot.append(min((rank(slot, new), new) for new in REGIONS if new not in slot)[1])
    return slots


@dataclass(frozen=True)
class Design:
    slots: Slots
    scouted: int
    hint_overtakes: bool = True
    names_are_free: bool = False

    def wait(self, one: Activation) -> float:
        trips = TRIP[one.at]
        copies = sorted(trips[copy] for copy in self.slots[one.slot])
        if one.kind == "minted":
            return STANDBY[one.at]
        if one.kind == "escrow":
            return trips[one.home] + STANDBY[one.at] + STANDBY[one.home]
        if one.kind == "new":
            return 0 if self.names_are_free else copies[3]
        if one.pointer == one.home or trips[one.home] <= sorted(trips)[self.scouted]:
            return trips[one.home]
        stale = 0 if one.pointer is None or self.hint_overtakes else trips[one.pointer]
        return max(stale, copies[0]) + trips[one.home]


def slowest(count: int, waits: Iterator[float]) -> float:
    return sorted(waits, reverse=True)[count]


def main() -> None:
    random.seed(1)
    travellers: dict[tuple[int, int], Traveller] = {}
    list(draw(WARM_UP, travellers))
    activations = list(draw(MEASURED, travellers))
    spread = place(lambda trips: trips[0] ** 2)
    mixed = place(lambda trips: 4 * trips[0] ** 2 + trips[:4][-1] ** 2)
    compact = place(lambda trips: trips[:4][-1] ** 2)
    designs = {
        "The pointer, then the hint": Design(spread, 0, hint_overtakes=False),
        "The hint overtakes the pointer": Design(spread, 0),
        "Scouts to the 2 nearest": Design(spread, 2),
        "Scouts to the 6 nearest": Design(spread, 6),
        "Scouts to all": Design(spread, 13),
        "Scouts to all, copies closer together": Design(mixed, 13),
        "No scouts, copies closer together": Design(mixed, 0),
        "Scouts to all, copies closest together": Design(compact, 13),
        "No scouts, copies closest together": Design(compact, 0),
        "Every home known, and new names free": Design(spread, 13, names_are_free=True),
    }
    print(f"{'ms':40} p99 of all   roaming p50, p99   new name p50, p99")
    for name, design in designs.items():
        line = f"{name:40} {slowest(MEASURED // 100, map(design.wait, activations)):10.0f}"
        for kind in ["inventory", "new"]:
            some = [one for one in activations if one.kind == kind]
            p50, p99 = (slowest(len(some) // n, map(design.wait, some)) for n in (2, 100))
            line += f" {p50:14.0f} {p99:4.0f}"
        print(line)
    farthest = (max(TRIP[at]) for at in random.choices(REGIONS, WEIGHTS, k=MEASURED))
    everyone = slowest(MEASURED // 100, farthest)
    print(f"{'Asking every cluster':40} {everyone:10.0f}")
    moves = [one for one in activations if one.kind in ("inventory", "escrow")]
    beyond = sum(TRIP[one.at][one.home] > everyone / 2 for one in moves) / MEASURED
    print(f"{beyond:.2%} of activations find their object more than half of that away")


if __name__ == "__main__":
    main()
