"""A cluster is offered several times what its cores can serve."""

import os
import threading
from typing import ClassVar

from .. import cpu, crowd, group, stock
from ..crew import together
from ..library import LibraryClient
from ..library_servers import keeping
from ..record import now
from ..stage import Stage

HOME, CALM = "use", 1000
DEEP_RUSH = 30_000
RUSH = [{"from": "10s", "rate": 30_000}, {"from": "40s", "rate": CALM}]
WORKLOAD = {"objects": 100_000, "rate": CALM, "steps": RUSH, "warmup": "5s", "duration": "45s"}


class Overload(Stage):
    topology = group.plain({HOME: 4}) | {"shards": 64, "heap": "1GiB", "java-options": []}
    promises: ClassVar = {
        "An overloaded cluster refuses activations and keeps its owners": [
            "CALLS_ARE_SHED",
            "LOAD_IS_SERVED",
            "OWNERS_KEEP_THEIR_OBJECTS",
            "LOAD_FINDS_NO_WRONG_ANSWER",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        crowd.preload(self, WORKLOAD)
        with (
            LibraryClient(self.lab, self.record, HOME, "java-owner") as owner,
            keeping(self, owner, stock.names("kept", 100)),
        ):
            # The crowd is as short of CPU as the hosts, so its own losses prove nothing.
            rate = crowd.play(self, WORKLOAD, threads=2)["grantedPerSecond"]
        self.expect("LOAD_IS_SERVED", rate >= CALM, rate, "a second, and", CALM, "in calm")
        self.expect("CALLS_ARE_SHED", self.lab.count("call_shed"))
        self.service.full_service(now())


class DeepOverload(Overload):
    """The hosts share one core, are offered over ten times what they grant, and lose one host."""

    workload: ClassVar = WORKLOAD | {
        "rate": 300,
        "steps": [{"from": "10s", "rate": DEEP_RUSH}, {"from": "55s", "rate": 300}],
        "duration": "60s",
    }
    promises: ClassVar = Overload.promises | {"The overload is deep": ["TENFOLD_IS_OFFERED"]}

    def play(self) -> None:
        crowd.preload(self, self.workload)
        first, *others = sorted(os.sched_getaffinity(0))
        for host in self.lab.hosts:
            cpu.pin(host.pid, {first})
        cpu.pin(os.getpid(), set(others))
        with (
            LibraryClient(self.lab, self.record, HOME, "java-owner") as owner,
            keeping(self, owner, stock.names("kept", 100, ["inventory"])),
        ):
            death = threading.Timer(30, self.lab.kill, [self.lab.leader(HOME)])
            death.start()
            rate = crowd.play(self, self.workload, threads=len(others))["grantedPerSecond"]
        saves = sorted(c.end - c.start for c in self.record.calls if c.op == "write")
        self.record.note(
            f"the owner's saves take {saves[len(saves) // 2]:.2f} to {saves[-1]:.2f} s"
        )
        self.expect("TENFOLD_IS_OFFERED", 10 * rate * 60 / 45 <= DEEP_RUSH, rate, "are granted")
        self.expect("LOAD_IS_SERVED", rate >= 300, rate, "a second")
        self.expect("CALLS_ARE_SHED", self.lab.count("call_shed"))
        together(self.lab.start, [host for host in self.lab.hosts if host.killed])
        self.service.full_service(now())
