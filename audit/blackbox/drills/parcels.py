"""Imports and a handover at full speed, against crashes and rivals for the same names."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import ClassVar

from .. import group, stock
from ..catalog import Shipment, export_everything
from ..crew import Crew
from ..faults import restart
from ..record import now
from ..service import HANDOVER, RECOVERY
from ..stage import Stage

CLUSTERS = ["use", "usc", "can", "usw"]
OBJECTS = 20_000  # Of each kind.
CONTESTED = 1500


class Parcels(Stage):
    topology = group.plain(dict.fromkeys(CLUSTERS, 3))
    promises: ClassVar = {
        "Parcels lose nothing, and create nothing twice": [
            "PARCELS_ARE_SENT",
            "IMPORT_IS_BROKEN_OFF",
            "IMPORT_FINISHES",
            "CRASHED_DURING_HANDOVER",
            "SAFE_TO_SWITCH_OFF",
            "EPOCHS_RISE",
            "NEVER_EMPTY_OR_OLDER",
            "EXPORTED_ONCE",
            "EXPORT_OMITS_NOTHING",
            "EXPORT_IS_GENUINE_AND_NEW",
        ]
    }

    def play(self) -> None:
        self._dice = self.dice("parcels")
        leaver, heir, *others = self._dice.sample(CLUSTERS, len(CLUSTERS))
        keys = []
        for kind in ("inventory", "escrow"):
            self._contest(stock.names("contested", CONTESTED, [kind]), leaver, others)
            keys += stock.names("bulk", OBJECTS, [kind])
            self._import_through_a_crash(keys[-OBJECTS:], leaver, others[0])

        with Crew() as claimants:
            self.change(partial(self.operators.retire, others[0], leaver, heir))
            for cluster in (heir, *others):
                claimants.repeat(partial(self._claim, cluster, keys, self.dice(cluster)), 0.2)
            for n, cluster in enumerate(self._dice.sample((leaver, heir), 2)):
                self._await_parcels(leaver)
                if n == 0:
                    self.expect("CRASHED_DURING_HANDOVER", self.service.unfinished())
                restart(self.lab, self.record, self.lab.of(cluster))
            needed = partial(self.service.needed, leaver, others[0])
            self.service.demand("SAFE_TO_SWITCH_OFF", leaver, needed, now() + RECOVERY + HANDOVER)
        self.lab.switch_off(self.lab.of(leaver))
        restart(self.lab, self.record, self.lab.of(heir))
        self.service.full_service(now())
        export_everything(self)

    def _contest(self, keys: list[str], home: str, rivals: list[str]) -> None:
        """Either may win a name, but not both."""
        shipment = Shipment(self, keys, [home])
        with ThreadPoolExecutor(len(rivals)) as pool:
            for n, rival in enumerate(rivals):
                wanted = self._dice.sample(keys[n :: len(rivals)], 250)
                pool.submit(stock.touch, self, rival, wanted, create=True)
            _, said = shipment.run(self.lab.of(home)[0])
        self.record.note(f"contested import: {said[-200:]!r}")
        shipment.enter(whole=False)

    def _import_through_a_crash(self, keys: list[str], home: str, keeper: str) -> None:
        shipment = Shipment(self, keys, [home])
        with ThreadPoolExecutor(1) as pool:
            first = pool.submit(shipment.resume, self.lab.of(home)[0])
            self._await_parcels(home)
            self.expect("IMPORT_IS_BROKEN_OFF", not first.done(), "it had already ended")
            restart(self.lab, self.record, self.lab.of(self._dice.choice((home, keeper))))
        shipment.deliver(self.lab.hosts, now() + RECOVERY + HANDOVER)

    def _await_parcels(self, cluster: str) -> None:
        """Until some more are under way, or for 15 s if there are none left to send."""
        before, end = self._parcels(cluster), now() + 15
        while self._parcels(cluster) < before + 8 and now() < end:
            time.sleep(0.05)
        if self._parcels(cluster) > before:
            self.expect("PARCELS_ARE_SENT", True)

    def _parcels(self, cluster: str) -> int:
        counters = (self.lab.get(host, "/v1/counters").body for host in self.lab.of(cluster))
        return sum(counted.get("parcel_sent", 0) for counted in counters)

    def _claim(self, cluster: str, keys: list[str], dice: random.Random) -> None:
        stock.touch(self, cluster, dice.sample(keys, 10), create=True)
