"""A rack is lost from a large store under heavy load, and two hosts have little room to help."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import ClassVar

from .. import crowd, disks, group, stock
from ..api import Json
from ..crew import Crew
from ..faults import restart
from ..lab import Host
from ..library import LibraryClient
from ..library_servers import keeping
from ..record import Room, now
from ..stage import Stage

HOME, HOSTS = "use", 8
OBJECTS, RATE = 400_000, 8000  # Of the standard workload, which `tenure load` offers.
SHARE = OBJECTS * 3200 * group.REPLICAS // HOSTS  # The bytes of one host's records, roughly.
THRESHOLD = 1024 * group.MIB
# Neither has room for its part of the lost rack and the log's garbage. The second has until then.
QUOTAS = {"use/h1": THRESHOLD + SHARE * 3 // 2, "use/h2": THRESHOLD + SHARE * 3}
CALM, REPAIR = 30, 170  # Seconds.
WORKLOAD = {"objects": OBJECTS, "rate": RATE, "warmup": "5s", "duration": f"{CALM + REPAIR}s"}


class Repair(Stage):
    cores = 8
    topology = group.plain({HOME: HOSTS}, rules=[f"freedisk > {THRESHOLD}B"]) | {
        "clusters": {HOME: {"hosts": HOSTS, "racks": 4}},
        "hosts": {host: {"quota": f"{quota // group.MIB}MiB"} for host, quota in QUOTAS.items()},
        "shards": 256,
        "heap": "1GiB",
        "java-options": [],
    }
    promises: ClassVar = {
        "Repair under load evicts nobody": [
            "LOAD_IS_SERVED",
            "OWNERS_KEEP_THEIR_OBJECTS",
            "LOAD_LOSES_NO_OBJECT",
        ],
        "Repair under load refuses nobody": ["LOAD_IS_NOT_REFUSED"],
        "Repair passes no disk threshold": ["A_DISK_IS_PRESSED", "NO_HOST_PASSES_ITS_THRESHOLD"],
        "Repair loses nothing": [
            "REPAIR_FINISHES",
            "LOAD_FINDS_NO_WRONG_ANSWER",
            "ON_THREE_RACKS",
            "FULL_SERVICE",
        ],
    }

    def play(self) -> None:
        rack = self.dice("rack").choice(("r3", "r4"))
        lost = [host for host in self.lab.hosts if host.rack == rack]
        stock.lay(self, HOME, stock.names("cold", 500))
        cold = stock.saved(self, "cold")
        with Crew() as crew, LibraryClient(self.lab, self.record, HOME, "java-owner") as owner:
            for name in QUOTAS:
                crew.repeat(partial(self._measure, self.lab.named(name)), 0.1)
            crowd.preload(self, WORKLOAD)
            with keeping(self, owner, stock.names("kept", 200)), ThreadPoolExecutor(1) as pool:
                load = pool.submit(crowd.play, self, WORKLOAD)
                time.sleep(CALM)
                self._lose(lost)
                self._judge_load(load.result())

        def survey() -> None:
            self.record.searches += disks.survey(self.lab.hosts, cold)

        restart(self.lab, self.record, self.lab.hosts, survey)
        self.service.full_service(now())

    def _lose(self, lost: list[Host]) -> None:
        self.lab.switch_off(lost)
        self.record.note(f"lose {','.join(map(str, lost))}")
        start = now()
        time.sleep(10)
        unmended = partial(self.service.unmended, self.lab.hosts[0])
        self.service.demand("REPAIR_FINISHES", "under load", unmended, start + REPAIR)
        least = min(room.free for room in self.record.rooms if room.time > start) / THRESHOLD
        self.record.note(
            f"{now() - start:.0f} s later; the least room was {least:.0%} of the bound"
        )
        self.expect("A_DISK_IS_PRESSED", least < 1.25, least)

    def _measure(self, host: Host) -> None:
        free = QUOTAS[str(host)] // group.MIB * group.MIB - disks.used(host)
        self.record.rooms.append(Room(str(host), now(), free, THRESHOLD))

    def _judge_load(self, total: Json) -> None:
        rate, incidents = total["grantedPerSecond"], total["incidents"]
        self.expect("LOAD_IS_SERVED", rate >= RATE / 2, rate, "of", RATE, "a second")
        shed = [name for name in incidents if name.endswith("OVERLOADED")]
        self.expect("LOAD_IS_NOT_REFUSED", not shed, incidents)
        losses = [name for name in incidents if name.startswith("lost")]
        self.expect("LOAD_LOSES_NO_OBJECT", not losses, incidents)
