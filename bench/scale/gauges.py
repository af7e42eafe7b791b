"""What Linux says of a machine and its processes, and three probes of how fast it is."""

import os
import re
import shutil
import statistics
import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from scale import costs
from scale.samples import Row

STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "stolen")
DISK_FIELDS = {"sectorsRead": 2, "writes": 4, "sectorsWritten": 6, "busyMs": 9, "flushes": 15}
LINK_FIELDS = {"bytesIn": 0, "packetsIn": 1, "bytesOut": 8, "packetsOut": 9, "dropsOut": 11}
ROUND_TRIP = re.compile(r" (?:min)?rtt:([\d.]+)")
CALIBRATION_STEPS = 20_000


def machine() -> Row:
    """Running totals. Processors count in ticks, and bytes in KiB."""
    row = {f"cpu/{name}": n for name, n in zip(STATES, costs.machine_ticks(), strict=True)}
    for kind in ("cpu", "io", "memory"):
        with suppress(OSError):
            some = _text(f"/proc/pressure/{kind}").partition("\n")[0]
            row[f"stalledMs/{kind}"] = int(some.rpartition("=")[2]) // 1000
    for disk in os.listdir("/sys/block"):
        fields = _text(f"/sys/block/{disk}/stat").split()
        if int(fields[DISK_FIELDS["writes"]]):
            row |= {f"disk/{disk}/{name}": int(fields[at]) for name, at in DISK_FIELDS.items()}
    for line in _text("/proc/net/dev").splitlines()[2:]:
        link, *fields = line.replace(":", " ").split()
        for name, at in LINK_FIELDS.items() if int(fields[LINK_FIELDS["packetsOut"]]) else ():
            shift = 10 if "bytes" in name else 0
            row[f"link/{link}/{name.replace('bytes', 'KiB')}"] = int(fields[at]) >> shift
    names, values = (line.split() for line in _text("/proc/net/snmp").split("\n") if "Tcp:" in line)
    row |= {f"tcp/{name}": int(values[names.index(name)]) for name in ("OutSegs", "RetransSegs")}
    own = os.times()
    row["samplerMs"] = int(1000 * (time.process_time() + own.children_user + own.children_system))
    return row


class Processes:
    """Running totals that outlive the threads: ours by kind of thread, and others by program."""

    def __init__(self, folders: list[Path]) -> None:
        self.folders = [f"{folder}/" for folder in folders]
        self.totals: Counter[str] = Counter()
        self.last: dict[str, Row] = {}
        self.is_ours: dict[str, bool] = {}

    def read(self) -> Row:
        now: dict[str, Row] = {}
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError):
                name, user, system = _stat(f"/proc/{pid}")
                if name == "java" and self._is_ours(pid):
                    self._threads(pid, now)
                    self._add(pid, "ours", {"user": user, "system": system} | _io(pid), now)
                elif user + system:
                    self._add(pid, f"other/{_kind(name)}", {"user": user, "system": system}, now)
        self.last = now
        return dict(self.totals)

    def _is_ours(self, pid: str) -> bool:
        if pid not in self.is_ours:
            words = _text(f"/proc/{pid}/cmdline", 1 << 16)
            self.is_ours[pid] = any(folder in words for folder in self.folders)
        return self.is_ours[pid]

    def _threads(self, pid: str, now: dict[str, Row]) -> None:
        for tid in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError):
                task = f"/proc/{pid}/task/{tid}"
                _, waited, runs = map(int, _text(f"{task}/schedstat").split())
                # Most threads have slept since the last look.
                if (before := self.last.get(task)) and before["runs"] == runs:
                    now[task] = before
                    continue
                name, user, system = _stat(task)
                figures = {
                    "user": user,
                    "system": system,
                    "waitedMs": waited // 10**6,
                    "runs": runs,
                }
                self._add(task, f"thread/{_kind(name)}", figures, now)

    def _add(self, who: str, kind: str, figures: Row, now: dict[str, Row]) -> None:
        now[who], before = figures, self.last.get(who, {})
        for name, value in figures.items():
            self.totals[f"{kind}/{name}"] += max(0, value - before.get(name, 0))


def calibrate() -> Row:
    """The processor's own time for a fixed loop, of about a millisecond."""
    began, mixed = time.thread_time_ns(), 1
    for step in range(CALIBRATION_STEPS):
        mixed = (mixed * 31 + step) & 0xFFFFF
    return {"loopMicros": (time.thread_time_ns() - began) // 1000}


def sync(folder: Path) -> Row:
    """Overwrites one block, which is the least that a durable write can cost."""
    with (folder / "sync-probe").open("r+b" if (folder / "sync-probe").exists() else "wb") as file:
        began = time.perf_counter_ns()
        os.pwrite(file.fileno(), os.urandom(4096), 0)
        os.fdatasync(file)
        return {"syncMicros": (time.perf_counter_ns() - began) // 1000}


def round_trips() -> Row:
    """What the kernel has measured on the median connection to another machine."""
    if not shutil.which("ss"):
        return {}
    command = ["ss", "-tinHO", "state", "established"]
    trips = []
    for line in subprocess.run(command, capture_output=True, check=False).stdout.splitlines():
        _, _, here, there, *details = line.decode().split(maxsplit=4)
        figures = ROUND_TRIP.findall(" ".join(details))
        if len(figures) == 2 and here.rpartition(":")[0] != there.rpartition(":")[0]:
            trips.append(figures)
    return {
        name: int(1000 * statistics.median(float(trip[at]) for trip in trips))
        for at, name in enumerate(("usualMicros", "leastMicros"))
        if trips
    }


def _stat(task: str) -> tuple[str, int, int]:
    name, _, rest = _text(f"{task}/stat").partition("(")[2].rpartition(")")
    fields = rest.split(maxsplit=13)
    return name, int(fields[11]), int(fields[12])


def _io(pid: str) -> Row:
    counts = dict(line.split(": ") for line in _text(f"/proc/{pid}/io").splitlines())
    return {
        "KiBRead": int(counts["read_bytes"]) >> 10,
        "KiBWritten": int(counts["write_bytes"]) >> 10,
    }


def _kind(name: str) -> str:
    """A kernel worker is named for the queue that it last served, such as a disk's or a link's."""
    program, _, rest = name.partition("/")
    if program == "kworker":
        program += "-" + re.sub(r"^(u?\d+:\d+H?|R)[-+]?", "", rest).replace("/", "-")
    return program.rstrip("-#_:0123456789 ")


def _text(path: str, most: int = 8192) -> str:
    """A third of what `open` costs."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return os.read(descriptor, most).decode(errors="replace")
    finally:
        os.close(descriptor)
