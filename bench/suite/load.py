"""Runs `tenure load`, which checks every answer, and then `tenure check` on a sample."""

import json
import math
import re
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import median

from suite.bench import MAIN, ROOT, Failed, Json, Word, run, sleep_until, wait_for
from suite.lab import Lab
from suite.machine import core_list

ONE_OBJECT_IN = 100
PRELOAD_LIMIT_SECONDS = 1800


@dataclass(frozen=True)
class Report:
    """The JSON of docs/load.md."""

    json: Json

    @property
    def rate(self) -> float:
        return float(self.json["total"]["grantedPerSecond"])

    @property
    def refused(self) -> int:
        return int(self.json["total"]["refused"])

    @property
    def stranded(self) -> int:
        return int(self.json["total"].get("stranded", 0))

    @property
    def evicted(self) -> int:
        incidents = self.json["total"]["incidents"]
        return sum(count for what, count in incidents.items() if what.startswith("lost"))

    def seconds(self, since: float, until: float) -> list[Json]:
        return [second for second in self.json["series"] if since <= second["epochSecond"] < until]

    def typical_5s(self, before: float, wait: str = "local") -> float:
        return median(self._windows(0, before, wait))

    def worst_5s(self, since: float, until: float, wait: str = "local") -> float:
        return max(self._windows(since, until, wait))

    def _windows(self, since: float, until: float, wait: str) -> list[float]:
        """The p99 of each five seconds of the span, or of the first five if it is shorter."""
        first = math.floor(since)
        starts = self.seconds(first, max(first + 1, math.floor(until) - 4))
        whole = [
            at for at in starts if at["epochSecond"] + 4 <= self.json["series"][-1]["epochSecond"]
        ]
        if not whole:
            raise Failed("the load ended too soon")
        return [second[f"{wait}P99Next5sMs"] for second in whole]

    def _spread(self, wait: str) -> Json:
        """Where every class is protected, those are the activations at home."""
        waits: dict[str, Json] = self.json["total"]["waits"]
        return waits["protected" if wait == "local" and wait not in waits else wait]

    def longest(self, wait: str) -> float:
        return float(self._spread(wait)["maxMs"])

    def count(self, wait: str) -> int:
        return int(self._spread(wait)["count"])

    def p50(self, wait: str) -> float:
        return float(self._spread(wait)["p50Ms"])

    def p99(self, wait: str) -> float:
        return float(self._spread(wait)["p99Ms"])

    def p99s(self, *waits: str) -> Json:
        return {wait: self.p99(wait) for wait in waits if wait in self.json["total"]["waits"]}


@dataclass(frozen=True)
class Load:
    """A run that is under way."""

    lab: Lab
    process: "subprocess.Popen[bytes]"
    folder: Path
    seconds: int

    def start(self) -> float:
        """The second of the epoch at which the warm-up ends."""

        def announced() -> list[str]:
            return re.findall(r"Measuring for \d+ s from (\S+)\n", self._progress())

        def known() -> bool:
            return self.process.poll() is not None or bool(announced())

        wait_for("the preload", known, PRELOAD_LIMIT_SECONDS)
        if not announced():
            raise Failed(f"the load did not start:\n{self._progress()[-1500:]}")
        return datetime.fromisoformat(announced()[0]).timestamp()

    def wait_until(self, second: float) -> None:
        sleep_until(self.start() + second)

    def server_cpu_seconds(self) -> float:
        """Waits through the measured window."""
        self.wait_until(0)
        before = self.lab.cpu_seconds()
        self.wait_until(self.seconds)
        return self.lab.cpu_seconds() - before

    def finish(self) -> None:
        status = self.process.wait()
        if status != 0:
            printed = (self.folder / "report.json").read_text()
            raise Failed(f"the load exited {status}:\n{self._progress()[-500:]}{printed[-1000:]}")
        run(self.lab.bench.tenure("check", self.folder / "history.jsonl"))

    def report(self, *clusters: str) -> Report:
        """Of all clusters, unless some are named."""
        self.finish()
        if not (self.lab.bench.tree / "CHANGELOG.md").exists():
            # What a version before the first release saves can no longer be merged.
            return Report(json.loads((self.folder / "report.json").read_text()))
        # By this checkout, so that an older product's report has the same keys.
        merge: list[Word] = [ROOT / "bin/tenure", "load", "--merge", self.folder / "saved.json"]
        return Report(json.loads(run([*merge, "--json", *(f"--clusters={c}" for c in clusters)])))

    def _progress(self) -> str:
        return (self.folder / "progress").read_text()


@contextmanager
def offering(lab: Lab, workload: Json, warmup: int, seconds: int, *more: Word) -> Iterator[Load]:
    """`workload` has only what differs from the standard one."""
    bench = lab.bench
    folder = bench.new_path("load")
    folder.mkdir()
    file = bench.new_file(
        "workload", workload | {"warmup": f"{warmup}s", "duration": f"{seconds}s"}
    )
    # A collector that hardly pauses, or the generator's pauses would count as the hosts'.
    collector, most_threads = "-XX:+UseZGC", bench.machine.load_threads()
    if lab.outruns_clients:
        collector, most_threads = "-XX:+UseParallelGC", len(lab.client_cores)
    threads = min(most_threads, max(1, workload["objects"] // 10_000))
    command = [
        *("taskset", "--cpu-list", core_list(lab.client_cores)),
        *bench.java(collector, f"-Xms{bench.machine.heap_mib(4, most=2048)}m", MAIN),
        *("load", file, "--dir", lab.folder, "--json", "--threads", threads),
        *("--history", folder / "history.jsonl", "--sample", ONE_OBJECT_IN),
        *("--save", folder / "saved.json", *more),
    ]
    with (folder / "report.json").open("w") as out, (folder / "progress").open("w") as progress:
        process = subprocess.Popen(list(map(str, command)), stdout=out, stderr=progress)
    try:
        yield Load(lab, process, folder, seconds)
    finally:
        process.kill()
        process.wait()


def preload(lab: Lab, workload: Json) -> None:
    with offering(lab, workload, 0, 1, "--preload-only") as load:
        load.finish()


def offer(lab: Lab, workload: Json, warmup: int, seconds: int, *more: Word) -> Report:
    with offering(lab, workload, warmup, seconds, *more) as load:
        return load.report()
