"""How a cluster's short shards fell after it lost a rack.

A leader that has just lost a rack may answer no poll, and repair may outlast the play. So its log
counts as well, up to `down`, and each cluster is judged by itself.
"""

import math
import statistics
from typing import NamedTuple

from scale.plan import Event
from scale.results import Results

# The loss is known by then, and a leader logs its count every 30 s.
PEAK_SECONDS = 45
BEFORE_SECONDS = 20


class Repair(NamedTuple):
    cluster: str
    before: float
    counts: list[tuple[float, int]]  # Seconds since the loss and short shards, from the peak on.

    def peak(self) -> float:
        return self.counts[0][1] if self.counts else math.nan

    def until(self, short: float) -> float:
        """Infinity if so few were never seen, and not a number if the loss was not."""
        if not self.peak() > self.before:
            return math.nan
        return next((second for second, count in self.counts if count <= short), math.inf)

    def mended(self, share: float) -> float:
        """Until that share is gone of what the loss added to the shards that are always short."""
        return self.until(self.before + (1 - share) * (self.peak() - self.before))


def after(results: Results, loss: Event) -> list[Repair]:
    lost = results.run["from"] + loss.second
    repairs = []
    for cluster in sorted({rack.partition("/")[0] for rack in loss.what.split(",")}):
        counts = [
            (row["at"] - lost, row["short"])
            for trace in results.traces.values()
            for row in trace["shards"].get(cluster, [])
        ]
        before = [count for second, count in counts if -BEFORE_SECONDS <= second < 0]
        for log in results.last_logs:
            if log["id"].startswith(f"{cluster}/"):
                counts += [(at - lost, count) for at, count in log.get("short", [])]
        counts = sorted(each for each in counts if each[0] >= 0)
        early = [count for second, count in counts if second <= PEAK_SECONDS] or [0]
        peak = counts[early.index(max(early)) :]
        repairs.append(Repair(cluster, statistics.median(before or [0]), peak))
    return repairs


def longest(seconds: list[float]) -> float:
    return math.nan if any(map(math.isnan, seconds)) else max(seconds)
