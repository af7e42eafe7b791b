"""One run's results, from the folders of those machines that left any."""

import json
import lzma
import subprocess
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

from scale import plan, waits
from scale.plan import TENURE, Event


class Phase(NamedTuple):
    """From one second with events to the next."""

    number: int
    second: int
    span: range
    events: list[Event]
    stayed: tuple[str, ...]  # The clusters that no event has named whole by its end.

    def label(self) -> str:
        return "; ".join(f"{each.kind} {each.what[:24]}" for each in self.events) or "steady"


def gather(out: Path, name: str) -> dict[str, Any]:
    files = sorted(out.glob(f"*/{name}.xz"))
    return {file.parent.name: json.loads(lzma.decompress(file.read_bytes())) for file in files}


class Results:
    def __init__(self, out: Path, name: str, scratch: Path, without: list[str]) -> None:
        self.out, self.name, self.scratch = out, name, scratch
        runs = gather(out, f"{name}.events")
        if not runs:
            raise SystemExit(f"no {out}/*/{name}.events.xz, which the first driver writes")
        [(operator, self.run)] = runs.items()
        self.plan = plan.read(out / operator)
        self.traces = gather(out, f"{name}.trace")
        self.logs = [log for trace in self.traces.values() for log in trace["logs"]]
        ended = {log["id"]: log for logs in gather(out, "logs").values() for log in logs}
        self.last_logs = [ended.get(log["id"], log) for log in self.logs]
        saved = self.unpack(f"{name}.waits", waits.unpack)
        self.waits = {driver: file for driver, file in saved if driver not in without}
        self.events = [Event(e["second"], e["kind"], e["what"]) for e in self.run["events"]]
        self.clusters = tuple(self.plan["http"])
        bounds = sorted({0, *(event.second for event in self.events), self.run["seconds"]})
        self.phases = [self._phase(number, *each) for number, each in enumerate(pairwise(bounds))]
        self._merged: dict[tuple[str, ...], Any] = {}
        # Fifty drivers' files are slow to read, so that is done once.
        self.sum = scratch / "sum"
        self.everyone = merge(self.waits.values(), (), "--save", str(self.sum))
        self.prefetch({phase.stayed for phase in self.phases})

    def unpack(
        self, pattern: str, read: Callable[[bytes], bytes] = lzma.decompress
    ) -> list[tuple[str, Path]]:
        files = []
        for packed in sorted(self.out.glob(f"*/{pattern}.xz")):
            file = self.scratch / f"{packed.parent.name}-{packed.stem}"
            file.write_bytes(read(packed.read_bytes()))
            files.append((packed.parent.name, file))
        return files

    def prefetch(self, choices: Iterable[tuple[str, ...]]) -> None:
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(self.series, choices))

    def series(self, clusters: tuple[str, ...]) -> Any:
        if clusters not in self._merged:
            driven = tuple(each for each in clusters if each in self.everyone["clusters"])
            self._merged[clusters] = merge([self.sum], driven)["series"] if driven else []
        return self._merged[clusters]

    def values(self, key: str, span: range, clusters: tuple[str, ...]) -> list[float]:
        """One for each second. Windows of 5 s that pass the span's end are left out."""
        within = span[: max(1, len(span) - 4)] if "Next5s" in key else span
        return [point[key] for point in self.series(clusters) if point["epochSecond"] in within]

    def shards(self, span: range, clusters: Iterable[str]) -> list[Counter[str]]:
        """Their sum, in each second for which all of these clusters told."""
        told = {
            cluster: {row["at"]: row for row in rows}
            for trace in self.traces.values()
            for cluster, rows in trace["shards"].items()
            if cluster in clusters
        }
        sums = []
        for at in (at for at in span if told and all(at in rows for rows in told.values())):
            sums.append(sum((Counter(rows[at]) for rows in told.values()), Counter[str]()))
            sums[-1]["at"] = at
        return sums

    def apart(self, event: Event) -> dict[str, str]:
        """Who is frozen or cut off by then, and which."""
        faults = {
            e.what: e.kind
            for e in self.events
            if e.second <= event.second and e.kind in ("freeze", "cut", "heal")
        }
        return {who: k for what, k in faults.items() if k != "heal" for who in what.split(",")}

    def verdicts(self, span: range) -> Counter[str]:
        return Counter(k for log in self.logs for at, k, _ in log["verdicts"] if int(at) in span)

    def growth(self, phase: Phase, kind: str) -> dict[str, Counter[str]]:
        """What each host that was read at both ends added to its `threads` or its `counts`."""
        return {
            host: Counter(after) - Counter(before)
            for trace in self.traces.values()
            for host, readings in trace["hosts"].items()
            if (before := readings[phase.number][kind])
            and (after := readings[phase.number + 1][kind])
        }

    def rates(self, key: str, span: range, machines: Iterable[str], per: str = "at") -> list[float]:
        """How fast one of each machine's running totals grew."""
        during = (
            [row for row in self.traces[each]["seconds"] if span.start <= row["at"] < span.stop + 1]
            for each in machines
        )
        return [
            (rows[-1][key] - rows[0][key]) / (rows[-1][per] - rows[0][per])
            for rows in during
            if rows and rows[-1][per] > rows[0][per]
        ]

    def servers(self, cluster: str = "") -> list[str]:
        return [m for m, t in self.traces.items() if any(h.startswith(cluster) for h in t["hosts"])]

    def drivers(self) -> list[str]:
        return [m for m, trace in self.traces.items() if trace["machine"] in self.plan["drivers"]]

    def cpu_ms(self, span: range, key: str = "busy") -> float:
        """For an activation: all that the hosts' machines used, the kernel's work included."""
        ticks = sum(self.rates(key, span, self.servers())) * len(span)
        return 10 * ticks / max(1, sum(self.values("served", span, self.clusters)))

    def _phase(self, number: int, start: int, end: int) -> Phase:
        struck = {who for e in self.events if e.second <= end for who in e.what.split(",")}
        return Phase(
            number,
            start,
            range(self.run["from"] + start, self.run["from"] + end),
            [event for event in self.events if event.second == start],
            tuple(each for each in self.clusters if each not in struck),
        )


def merge(files: Iterable[Path], clusters: tuple[str, ...], *options: str) -> Any:
    command = [TENURE, "load", *options, "--json", "--merge", *map(str, files)]
    command += ["--clusters", ",".join(clusters)] if clusters else []
    said = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
    if not said:
        raise SystemExit("the drivers' waits cannot be added up; see their logs")
    return json.loads(said)
