"""Samples one machine from `up` to `down`, in a process of its own."""

import fcntl
import json
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from scale import costs, gauges, samples
from scale.changes import ask
from scale.samples import Row

BLOCK_SECONDS = 60
LONGEST_SECONDS = 2 * 3600


def start(machine: str, lab: Path, out: Path) -> None:
    (out / "sampling").touch()
    step = ["sample", "--machine", machine, "--dir", str(lab), "--out", str(out)]
    with (out / "sample.log").open("a") as log:
        subprocess.Popen(
            [sys.executable, Path(__file__).with_name("run"), *step],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )


def stop(out: Path) -> None:
    """Returns once the last samples are written."""
    with suppress(FileNotFoundError), (out / "sampling").open() as sign:
        (out / "sampling").unlink()
        fcntl.flock(sign, fcntl.LOCK_EX)


class Sampler:
    def __init__(self, lab: Path, out: Path, hosts_each: float) -> None:
        self.lab, self.out, self.ends = lab, out, time.time() + LONGEST_SECONDS
        # A look at each thread of many hosts would take over 1% of a core.
        self.seconds = 3 if hosts_each <= 4 else 6
        self.counted: Row = {}

    def run(self) -> int:
        with (self.out / "sampling").open("a") as sign, ThreadPoolExecutor(4) as pool:
            try:
                fcntl.flock(sign, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return 0
            processes = gauges.Processes([self.lab, self.out])
            # Each has a thread, so that a stuck disk or a frozen host holds up no other.
            streams: dict[str, tuple[int, Callable[[], Row]]] = {
                "machine": (
                    self.seconds,
                    lambda: gauges.machine() | processes.read() | gauges.calibrate(),
                ),
                "sync": (self.seconds, self._sync),
                "hosts": (2 * self.seconds - 2, self._counters),
                "trips": (20 * self.seconds, gauges.round_trips),
            }
            for each in [pool.submit(self._record, name, *how) for name, how in streams.items()]:
                each.result()
        return 0

    def _record(self, name: str, seconds: int, read: Callable[[], Row]) -> None:
        rows: list[Row] = []
        going = True
        while going:
            try:
                rows.append({"atMs": int(1000 * time.time())} | read())
            except (OSError, ValueError) as failed:
                print(name, failed, flush=True)
            going = self._sleep(seconds - time.time() % seconds)
            if rows and (not going or len(rows) >= BLOCK_SECONDS // seconds):
                samples.append(self.out / f"samples.{name}.xz", rows)
                rows = []

    def _sleep(self, seconds: float) -> bool:
        until = time.time() + seconds
        while (self.out / "sampling").exists() and time.time() < self.ends:
            if time.time() >= until:
                return True
            time.sleep(min(2, max(0, until - time.time())))
        return False

    def _sync(self) -> Row:
        """A lab wants its folder empty at first."""
        return gauges.sync(self.lab) if (self.lab / "hosts.json").exists() else {}

    def _counters(self) -> Row:
        """A host only copies these, and asks no other. A silent one keeps its last."""
        with suppress(FileNotFoundError):
            for host in filter(costs.running, json.loads((self.lab / "hosts.json").read_text())):
                counts = ask(f"{host['http']}/v1/counters", timeout=0.5)
                if "error" not in counts:
                    self.counted |= {f"{costs.host_id(host)}/{k}": n for k, n in counts.items()}
        return dict(self.counted)
