"""A cluster is offered several times what its cores can serve."""

from typing import ClassVar

from .. import crowd, group, stock
from ..library import LibraryClient
from ..library_servers import keeping
from ..record import now
from ..stage import Stage

HOME, CALM = "use", 1000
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
