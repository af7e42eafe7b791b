"""What the machines moved, and how fast they are: the figures that a limit is counted from."""

import math
from collections.abc import Iterator

from scale.timing.fleet import Fleet, median
from scale.timing.table import Line

# The end of a figure's name, with its heading and its unit.
MOVED = {
    "link/KiBOut": ("GiB sent", 2**20),
    "link/packetsOut": ("M packets", 10**6),
    "disk/sectorsWritten": ("GiB written", 2**21),
    "disk/sectorsRead": ("GiB read", 2**21),
    "disk/flushes": ("k flushes", 1000),
}
BUSY = ("cpu/user", "cpu/nice", "cpu/system", "cpu/irq", "cpu/softirq")


def moved(fleet: Fleet, machines: list[str], start: float, end: float) -> Line:
    """Each link and disk by itself, since a tunnel's bytes pass two."""
    busy = [sum(fleet.totals[m].growth(key, start, end) for key in BUSY) / 100 for m in machines]
    line: dict[str, object] = {"busy core-seconds": _sum_and_most(busy)}
    for key in sorted({key for each in machines for key in fleet.totals[each].columns}):
        kind, *device, name = key.split("/") if "/" in key else ("", key)
        how = MOVED.get(f"{kind}/{name}")
        if how and any(grown := fleet.growth(machines, key, start, end)):
            line[f"{device[0]}: {how[0]}"] = _sum_and_most([each / how[1] for each in grown])
    return line


def speeds(fleet: Fleet, machines: list[str]) -> Iterator[Line]:
    probes = (
        ("the fixed loop", fleet.totals, "loopMicros", median),
        ("a sync of 4 KiB, as a rule", fleet.syncs, "syncMicros", median),
        ("a sync of 4 KiB, at best", fleet.syncs, "syncMicros", min),
        ("a round trip, with late acknowledgements", fleet.trips, "usualMicros", median),
        ("a round trip, at best", fleet.trips, "leastMicros", median),
    )
    for name, stream, key, summary in probes:
        each = (stream[machine].readings(key, 0, math.inf) for machine in machines)
        if ms := sorted(summary(readings) / 1000 for readings in each if readings):
            places = {"fastest": 0, "median": len(ms) // 2, "90%": len(ms) * 9 // 10, "slowest": -1}
            yield {"ms": name} | {heading: ms[place] for heading, place in places.items()}


def _sum_and_most(values: list[float]) -> tuple[float, float]:
    return float(sum(values)), max(values, default=math.nan)
