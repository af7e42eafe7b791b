"""A rack is drained under load while hosts crash. Then a drain is asked for that cannot be done."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import ClassVar

from .. import disks, group, stock
from ..catalog import Shipment
from ..faults import restart
from ..lab import Host
from ..record import now
from ..service import HANDOVER, RECOVERY
from ..stage import Stage

HOME = "use"
RACKS = ("r1", "r2", "r3", "r4")
SLOW = "64KiB"  # A second, so that the crashes fall within the drain.


class Drain(Stage):
    topology = group.plain({HOME: 6}) | {"clusters": {HOME: {"hosts": 6, "racks": len(RACKS)}}}
    promises: ClassVar = {
        "Draining": [
            "CRASHED_DURING_DRAIN",
            "DRAIN_FINISHES",
            "DRAINED_HOLDS_NOTHING",
            "ON_THREE_RACKS",
            "DRAIN_BENDS_NO_STRICT_RULE",
            "UNSAFE_IS_SAID",
            "UNDRAINED_TAKES_A_SHARE",
            "NO_EVICTION",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        rack, needed = self.dice("racks").sample(RACKS, 2)
        drained = self._rack(rack)
        self._others = others = [host for host in self.lab.hosts if host not in drained]
        keys = stock.names("imported", 6000, ["inventory"])
        Shipment(self, keys, [HOME]).deliver(others, now() + RECOVERY)
        with self.load():
            stock.lay(self, HOME, stock.names("cold", 100))
            self._drain_through_crashes(rack, drained)

            # All stop in one instant, and the other racks' disks must have everything.
            def survey() -> None:
                self.record.searches += disks.survey(others, stock.saved(self, "cold", "imported"))

            restart(self.lab, self.record, self.lab.hosts, survey)
            with self.steady("drained", [HOME]):
                self._ask_too_much(needed, drained)
                self.expect("DRAINED_HOLDS_NOTHING", not self._holding(drained), "after restart")
                self._operate("undrain", rack)

                def empty() -> str:
                    return "" if self._holding(drained) == drained else "a host has no replica"

                self.service.demand("UNDRAINED_TAKES_A_SHARE", rack, empty, now() + HANDOVER)
                self._operate("drain", rack)
                self._await_drain(rack, drained)
                self.lab.switch_off(drained)
                time.sleep(3)
        stock.lay(self, HOME, keys[::20])
        self.service.full_service(now())

    def _drain_through_crashes(self, rack: str, drained: list[Host]) -> None:
        dice = self.dice("crashes")
        self._operate("repair", "throttle", SLOW)
        self._operate("drain", rack)
        for among in (self._others, [], drained):
            time.sleep(dice.uniform(1, 3))
            self.expect("CRASHED_DURING_DRAIN", self._holding(drained))
            restart(self.lab, self.record, dice.sample(among or self.lab.leader(HOME), 1))
        self.await_residents([HOME])
        self._operate("repair", "throttle", "32MiB")
        self._await_drain(rack, drained)

    def _await_drain(self, rack: str, drained: list[Host]) -> None:
        def unfinished() -> str:
            body = self.lab.get(self._others[0], f"/v1/drains/{rack}").body
            return "" if body.get("draining") and not body["replicasLeft"] else str(body)

        def holding() -> str:
            return ",".join(map(str, self._holding(drained)))

        self.service.demand("DRAIN_FINISHES", rack, unfinished, now() + RECOVERY + HANDOVER)
        self.service.demand("DRAINED_HOLDS_NOTHING", rack, holding, now() + 5)

    def _ask_too_much(self, rack: str, drained: list[Host]) -> None:
        """Only two racks would be left."""
        with ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(self.lab.operate, self._others[0], "drain", rack, "--wait")
            time.sleep(10)
            holding, refilled = self._holding(self._rack(rack)), self._holding(drained)
            self.expect("DRAINED_HOLDS_NOTHING", not refilled, *refilled, "took replicas again")
            self._operate("undrain", rack)
        status, said = waiting.result()
        self.expect("DRAIN_BENDS_NO_STRICT_RULE", status == 1 and holding, status, said)
        answer = self.lab.get(self._others[0], f"/v1/safe-to-stop/cluster={HOME}")
        self.expect("UNSAFE_IS_SAID", answer.body.get("safe") is False, answer)

    def _operate(self, *words: str) -> None:
        self.record.note(" ".join(words))
        attempt = partial(self.lab.refusal, self._others[0], *words)
        self.service.demand("FULL_SERVICE", " ".join(words), attempt, now() + RECOVERY)

    def _rack(self, rack: str) -> list[Host]:
        return [host for host in self.lab.hosts if host.rack == rack]

    def _holding(self, hosts: list[Host]) -> list[Host]:
        """By each host's own count, not the controller's."""
        return [host for host in hosts if self.lab.gauge(host, "tenure_replicas")]
