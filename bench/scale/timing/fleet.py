"""Every machine's samples, and which hosts each ran."""

import math
import statistics
from collections.abc import Iterable

from scale.results import Results
from scale.samples import Samples

STREAMS = ("machine", "sync", "hosts", "trips")


class Fleet:
    def __init__(self, results: Results) -> None:
        folders = [file.parent for file in sorted(results.out.glob("*/samples.machine.xz"))]
        self.totals, self.syncs, self.counters, self.trips = (
            {folder.name: Samples(folder / f"samples.{stream}.xz") for folder in folders}
            for stream in STREAMS
        )
        self.servers = [each for each in results.servers() if each in self.totals]
        self.drivers = [each for each in results.drivers() if each in self.totals]
        self.machine_of = {host: m for m in self.servers for host in results.traces[m]["hosts"]}

    def of(self, who: Iterable[str]) -> list[str]:
        """The machines of those hosts, or those machines themselves."""
        return sorted({self.machine_of.get(each, each) for each in who} & self.totals.keys())

    def growth(self, machines: Iterable[str], key: str, start: float, end: float) -> list[float]:
        return [self.totals[each].growth(key, start, end) for each in machines]

    def ticks(self, machine: str, start: float, end: float) -> float:
        """Of all its cores, busy or not."""
        totals = self.totals[machine]
        return sum(totals.growth(key, start, end) for key in totals.named("cpu/")) or math.nan


def median(values: Iterable[float]) -> float:
    return statistics.median([each for each in values if not math.isnan(each)] or [math.nan])
