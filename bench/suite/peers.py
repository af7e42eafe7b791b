"""Runs the tools of bench/peers."""

import json

from suite.bench import ROOT, Bench, Json, Word, run
from suite.machine import core_list


def measure(bench: Bench, tool: str, warmup: int, seconds: int, *more: Word) -> Json:
    timing = ["--warm-up", str(warmup), "--seconds", str(seconds)]
    printed = run([ROOT / "bench/peers/run", tool, "--dir", bench.scratch, *timing, *more])
    figures: Json = json.loads(printed)
    return figures


def cycles(bench: Bench, peer: str, warmup: int, *more: Word) -> Json:
    """On the cores that Tenure's three hosts get."""
    cores = map(core_list, bench.machine.server_cores())
    figures = measure(bench, peer, warmup, bench.seconds(10, 20), "--server-cores", *cores, *more)
    kept = ["cyclesPerCoreSecond", "cyclesPerSecond", "serverCores", "activateP99Ms"]
    return {key: figures[key] for key in kept}
