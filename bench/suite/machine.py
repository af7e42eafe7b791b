"""What this machine has, and what processes use of it."""

import os
import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

SERVERS = 3


@dataclass(frozen=True)
class Machine:
    """The cores and memory that the benchmark may use. `taskset` narrows the cores."""

    cores: Sequence[int]
    memory_mib: int
    processor: str
    most_cores_per_server: int = 4

    @staticmethod
    def here() -> "Machine":
        name = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
        memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
        return Machine(sorted(os.sched_getaffinity(0)), memory, name[1] if name else "unknown")

    def server_cores(self) -> list[Sequence[int]]:
        """A share for each of three servers, which leaves at least as much for their clients."""
        each = min(self.most_cores_per_server, len(self.cores) // (SERVERS + 1))
        if each == 0:
            return [self.cores] * SERVERS
        return [self.cores[i * each : (i + 1) * each] for i in range(SERVERS)]

    def client_cores(self) -> Sequence[int]:
        taken = {core for share in self.server_cores() for core in share}
        return [core for core in self.cores if core not in taken] or self.cores

    def load_threads(self) -> int:
        return max(1, min(8, len(self.client_cores()) // 2))

    def heap_mib(self, hosts: int, most: int) -> int:
        """Leaves half of the memory to the clients and the file cache."""
        return max(192, min(most, self.memory_mib // 2 // hosts))

    def scaled(self, on_32_cores: int) -> int:
        return max(1, on_32_cores * min(32, len(self.cores)) // 32)


def core_list(cores: Iterable[int]) -> str:
    return ",".join(map(str, cores))


def cpu_seconds(pids: Iterable[int]) -> float:
    """User and system time of every thread, the collector's and the compiler's included."""
    ticks = 0
    for pid in pids:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        ticks += int(fields[11]) + int(fields[12])
    return ticks / os.sysconf("SC_CLK_TCK")
