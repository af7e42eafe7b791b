"""What the hosts use of the machine while a load is measured, as the kernel counts it."""

import shutil
import subprocess
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from suite.bench import Json
from suite.lab import Lab
from suite.load import Load

THREADS = {
    "core": "core",
    "control": "control",
    "clients": "clients",
    "disk": "disk",
    "sender": "sender",
    "C1 Comp": "compilers",
    "C2 Comp": "compilers",
    "GC Thread": "collector",
    "G1 ": "collector",
    "VM Thread": "collector",
}
TRACED = {"syscalls:sys_enter_fdatasync": "flushes", "raw_syscalls:sys_enter": "systemCalls"}


@dataclass(frozen=True)
class Usage:
    cpu_nanos: Counter[str]
    events: Counter[str]

    def each(self, count: int) -> Json:
        """For one of so many cycles or activations."""
        events = {event: total / count for event, total in self.events.items()}
        return {"cpuMicros": micros_each(self.cpu_nanos, count)} | events


def micros_each(cpu_nanos: Counter[str], count: int) -> Json:
    return {kind: used / 1e3 / count for kind, used in cpu_nanos.most_common()}


def measure(load: Load) -> Usage:
    return measure_between(load, 0, load.seconds)


def measure_between(load: Load, since: int, until: int) -> Usage:
    """Waits through those seconds. Flushes and system calls are counted only with `perf`."""
    lab = load.lab
    load.wait_until(since)
    cpu, events = cpu_by_thread(lab), _events(lab)
    traced = _trace(lab, until - since)
    load.wait_until(until)
    return Usage(cpu_by_thread(lab) - cpu, _events(lab) - events + traced)


def cpu_by_thread(lab: Lab) -> Counter[str]:
    """In nanoseconds. Threads that have ended count only under `all`."""
    used = Counter({"all": int(lab.cpu_seconds() * 1e9)})
    for name, nanos, _ in _threads(lab):
        for prefix, kind in THREADS.items():
            if name.startswith(prefix):
                used[kind] += nanos
    return used


def _threads(lab: Lab) -> list[tuple[str, int, int]]:
    """Each one's name, its nanoseconds, and how often it has gone to sleep."""
    found = []
    for host in lab.hosts():
        for task in Path(f"/proc/{host.pid}/task").iterdir():
            try:
                name = (task / "comm").read_text()
                nanos = int((task / "schedstat").read_text().split()[0])
                sleeps = _field(task / "status", "voluntary_ctxt_switches:")[0]
            except OSError:
                continue
            found.append((name, nanos, sleeps))
    return found


def _events(lab: Lab) -> Counter[str]:
    """The packets are all those on loopback, the clients' included."""
    written = sum(_field(Path(f"/proc/{host.pid}/io"), "write_bytes:")[0] for host in lab.hosts())
    return Counter(
        packets=_field(Path("/proc/net/dev"), "lo:")[1],
        wakeUps=sum(sleeps for _, _, sleeps in _threads(lab)),
        writtenBytes=written,
    )


def _field(file: Path, name: str) -> list[int]:
    lines = (line.strip() for line in file.read_text().splitlines())
    return next(
        list(map(int, it.removeprefix(name).split())) for it in lines if it.startswith(name)
    )


def _trace(lab: Lab, seconds: int) -> Counter[str]:
    if not shutil.which("perf"):
        return Counter()
    pids = ",".join(str(host.pid) for host in lab.hosts())
    command = ["perf", "stat", "-x,", "-e", ",".join(TRACED), "-p", pids, "sleep", str(seconds)]
    printed = subprocess.run(command, capture_output=True, text=True).stderr
    rows = (line.split(",") for line in printed.splitlines())
    return Counter({TRACED[row[2]]: int(row[0]) for row in rows if row[0].isdigit()})
