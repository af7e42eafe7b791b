"""What every section is given: the product under test, a machine and a scratch folder."""

import itertools
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from suite.machine import Machine

ROOT = Path(__file__).resolve().parents[2]
MAIN = "io.tenure.cli.Main"

Json = dict[str, Any]
Word = str | int | Path


class Failed(Exception):
    """A section has no figures: a step failed, or an answer was wrong."""


@dataclass(frozen=True)
class Bench:
    tree: Path
    scratch: Path
    quick: bool
    machine: Machine
    java_home: Path
    figures: Json = field(default_factory=dict)
    _numbers: Iterator[int] = field(default_factory=itertools.count)

    def tenure(self, *words: Word) -> list[Word]:
        return [self.tree / "bin/tenure", *words]

    def java(self, *words: Word, overlay: Path | None = None) -> list[Word]:
        """With the product on the class path, behind any classes that replace its own."""
        path = [*([overlay] if overlay else []), self.tree / "target/run/tenure.jar"]
        return [self.java_home / "bin/java", "-cp", os.pathsep.join(map(str, path)), *words]

    def java_tool(self, name: str, *arguments: Word) -> Json:
        source = ROOT / f"bench/tools/src/main/java/io/tenure/bench/{name}.java"
        figures: Json = json.loads(run(self.java(source, *arguments)))
        return figures

    def seconds(self, quick: int, full: int) -> int:
        return quick if self.quick else full

    def new_path(self, name: str) -> Path:
        return self.scratch / f"{next(self._numbers)}-{name}"

    def new_file(self, name: str, content: Json) -> Path:
        path = self.new_path(f"{name}.json")
        path.write_text(json.dumps(content))
        return path


def run(command: Sequence[Word], environment: Mapping[str, str] | None = None) -> str:
    """Returns what the command printed."""
    words = list(map(str, command))
    ended = subprocess.run(
        words, capture_output=True, text=True, env={**os.environ, **(environment or {})}
    )
    if ended.returncode != 0:
        said = (ended.stdout + ended.stderr)[-1500:]
        raise Failed(f"{' '.join(words)} exited {ended.returncode}:\n{said}")
    return ended.stdout


def timed(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


def sleep_until(epoch_second: float) -> None:
    time.sleep(max(0, epoch_second - time.time()))


def wait_for(what: str, reached: Callable[[], bool], limit: float, every: float = 0.1) -> float:
    """Returns the seconds that it took."""
    began = time.monotonic()
    while not reached():
        if time.monotonic() - began > limit:
            raise Failed(f"waited {limit:.0f} s for {what}")
        time.sleep(every)
    return time.monotonic() - began


def say(progress: str) -> None:
    print(f"{time.strftime('%T')} {progress}", file=sys.stderr, flush=True)
