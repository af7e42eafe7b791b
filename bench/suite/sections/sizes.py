"""Cycles on inputs that the product was not tuned for."""

from suite.bench import Bench, Json
from suite.lab import three_servers
from suite.sections.cycles import OBJECTS, WARM_UP, cycle

# A state's size, the objects, and the calls in flight. Larger states rewrite fewer objects.
SIZES = [
    ("64B", OBJECTS, 4_000),
    ("16KiB", 20_000, 500),
    ("256KiB", 2_000, 32),
    ("4MiB", 100, 4),
]


def states(bench: Bench) -> Json:
    """States of 64 B to 4 MiB."""
    with three_servers(bench) as lab:
        return {
            size: cycle(
                lab,
                {"cycle-state": size, "objects": objects, "concurrency": in_flight},
                warmup=WARM_UP if objects == OBJECTS else 4,
                seconds=8,
            )
            for size, objects, in_flight in SIZES
        }


def many_objects(bench: Bench) -> Json:
    """Ten times the objects of `cycles`."""
    with three_servers(bench) as lab:
        return cycle(lab, {"objects": 10 * OBJECTS}, warmup=WARM_UP, seconds=bench.seconds(20, 60))
