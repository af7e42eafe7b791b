"""An archiver beside the lab, and what the `history` commands read from its archive."""

import json
import math
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from pathlib import Path

from . import states
from .api import Json
from .crew import until
from .lab import Lab, LabError
from .record import Fed, Feed, Line, now
from .service import RECOVERY


class Archive:
    def __init__(self, lab: Lab, place: str = "") -> None:
        self.folder = lab.folder.with_name("archive")
        self.place = place or str(self.folder)
        self._lab = lab
        self._wall = time.time() - now()  # The wall clock at the record's time 0.

    @contextmanager
    def filling(self, cluster: str = "") -> Iterator[subprocess.Popen[bytes]]:
        """From its first base on, which the first cluster's archiver takes."""
        log = self.folder.with_name(f"archive{cluster}.log")
        share = ("--cluster", cluster) if cluster else ()
        line = self._lab.operators_line(self._lab.hosts[-1], "archive", self.place, *share)
        with log.open("w") as file, subprocess.Popen(line, stdout=file, stderr=file) as archiver:
            try:
                if cluster in ("", self._lab.clusters[0]) and until(
                    lambda: "" if "Took a base" in log.read_text() else "no", now() + RECOVERY
                ):
                    raise LabError(f"the archiver took no base: {log.read_text()[-600:]}")
                self._first = archiver
                yield archiver
                if archiver.poll() is not None:
                    raise LabError(f"the archiver ended: {log.read_text()[-600:]}")
            finally:
                archiver.kill()

    @contextmanager
    def rivalled(self, dice: random.Random) -> Iterator[None]:
        """A second archiver stands by. The first hangs until it may have taken over, and wakes."""
        line = self._lab.operators_line(self._lab.hosts[-1], "archive", self.place)
        with (
            self.folder.with_name("rival.log").open("w") as file,
            subprocess.Popen(line, stdout=file, stderr=file) as rival,
        ):
            hang = threading.Timer(dice.uniform(10, 15), self._first.send_signal, [signal.SIGSTOP])
            wake = threading.Timer(55, self._first.send_signal, [signal.SIGCONT])
            try:
                hang.start()
                wake.start()
                yield
                wake.join()
                if rival.poll() is not None:
                    raise LabError(f"the second archiver ended: {Path(file.name).read_text()}")
            finally:
                rival.kill()

    def feed(self, kind: str) -> Feed:
        done = self._history("tail", kind, "--once")
        if done.returncode:
            raise LabError(f"history tail: {done.stderr[-600:]}")
        return self._parse(kind, done.stdout)

    @contextmanager
    def following(self, kind: str) -> Iterator[Callable[[], Feed]]:
        """Runs `history tail`, and gives what it has printed so far."""
        out = self.folder.with_name(f"{kind}.jsonl")
        line = self._lab.line("history", "tail", kind, "--archive", self.place)
        with out.open("w") as file, subprocess.Popen(line, stdout=file) as tail:
            try:
                yield lambda: self._parse(kind, out.read_text().rpartition("\n")[0])
            finally:
                tail.kill()

    def _parse(self, kind: str, printed: str) -> Feed:
        rows = list(map(json.loads, printed.splitlines()))
        gaps = (
            (self._time(row, "from", -math.inf), self._time(row, "until", math.inf))
            for row in rows
            if row["kind"] == "gap"
        )
        return Feed(kind, tuple(_fed(row) for row in rows if "id" in row), tuple(gaps))

    def build(self, moment: float, folder: Path, *options: str) -> str:
        """Makes a backup of that moment, or says why not."""
        at = datetime.fromtimestamp(self._wall + moment, UTC).isoformat(timespec="milliseconds")
        done = self._history("build", "--at", at, str(folder), *options)
        return done.stderr if done.returncode else ""

    def _history(self, *words: str) -> subprocess.CompletedProcess[str]:
        return self._lab.tenure("history", *words, "--archive", self.place)

    def _time(self, row: Json, key: str, otherwise: float) -> float:
        return (
            datetime.fromisoformat(row[key]).timestamp() - self._wall if key in row else otherwise
        )


def _fed(row: Json) -> Fed:
    line = Line(f"{row['class']}/{row['id']}", row["version"], states.decode(row.get("state", "")))
    return Fed(line, row["order"], row["kind"] == "unconfirmed")
