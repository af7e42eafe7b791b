"""Import and export, while hosts fail and objects move."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import ClassVar

from .. import group, stock
from ..catalog import Shipment, export, export_everything
from ..crew import Crew
from ..faults import NetworkFaults, Restarts, restart
from ..record import now
from ..service import HANDOVER
from ..stage import Stage

CLUSTERS = ["use", "deu", "swe"]
KINDS = ("inventory", "escrow")
OBJECTS = 4000  # Of each kind.
RATE = 250  # Objects a second, so that an import lasts long enough to be broken off.


class Data(Stage):
    topology = group.plain(dict.fromkeys(CLUSTERS, 4))
    promises: ClassVar = {
        "Import": [
            "IMPORT_IS_BROKEN_OFF",
            "IMPORT_FINISHES",
            "IMPORTED_IS_THERE",
            "IMPORT_REFUSES",
            "ONLY_WRITES_APPEAR",
        ],
        "Export": [
            "EXPORT_FINISHES",
            "EXPORTED_ONCE",
            "EXPORT_OMITS_NOTHING",
            "EXPORT_IS_GENUINE_AND_NEW",
            "ONLY_A_WHOLE_EXPORT_IS_NAMED",
            "NO_EVICTION",
        ],
    }

    def play(self) -> None:
        keys = stock.names("imported", OBJECTS, KINDS)
        with self.load():
            for kind in KINDS:
                self._import_through_crashes([key for key in keys if key.startswith(kind)])
            with Crew() as movers:
                for n in range(8):
                    movers.repeat(partial(self._move, keys[::10], self.dice(f"mover {n}")), 0)
                with self.steady("import and export", CLUSTERS):
                    self._import_what_must_be_refused()
                    export_everything(self)
                self._export_through_faults()
                healed = now()
        self.service.full_service(healed)
        export_everything(self)
        # Had it exported what the dark cluster holds, that would be judged like any other line.
        self.lab.kill(self.lab.of(CLUSTERS[0]))
        export(self, self.lab.of(CLUSTERS[1])[0], "inventory")

    def _import_through_crashes(self, keys: list[str]) -> None:
        """First a host that it writes to is killed, and then the one that it works through."""
        dice, shipment = self.dice(keys[0]), Shipment(self, keys, CLUSTERS)
        entry, other = dice.sample(self.lab.hosts, 2)
        with ThreadPoolExecutor(1) as pool:
            first = pool.submit(shipment.resume, entry, RATE)
            time.sleep(dice.uniform(3, 6))
            self.lab.kill([other])
            time.sleep(dice.uniform(2, 4))
            self.expect("IMPORT_IS_BROKEN_OFF", not first.done(), "it had already ended")
            restart(self.lab, self.record, [entry], partial(self.lab.start, other))
        shipment.deliver(self.lab.hosts, now() + HANDOVER)

    def _import_what_must_be_refused(self) -> None:
        """None of these lines is recorded, so the judge takes any that shows for a forgery."""
        here, there, _ = CLUSTERS
        taken = stock.lay(self, here, stock.names("taken", 10, ["escrow"]))
        stock.lay(self, there, taken[:3])
        stock.lay(self, here, taken[3:6], "delete")
        status, said = Shipment(self, taken, CLUSTERS).run(self.lab.of(here)[0])
        self.expect("IMPORT_REFUSES", status == 1 and "left alone" in said, status, said)

        faulty = Shipment(self, stock.names("never", 1500, ["inventory"]), CLUSTERS)
        with faulty.file.open("a") as file:
            print('{"id": "last", "state": "not base64!"}', file=file)
        status, said = faulty.run(self.lab.of(here)[0])
        self.expect("IMPORT_REFUSES", status and "1501" in said, status, said)

    def _move(self, keys: list[str], dice: random.Random) -> None:
        if self.service.cycle(dice.choice(keys), dice.choice(CLUSTERS)):
            time.sleep(0.1)

    def _export_through_faults(self) -> None:
        def attempt(kind: str) -> None:
            if host := self.lab.any_of(random.choice(CLUSTERS)):
                export(self, host, kind)

        self.record.note("the storm begins")
        with Crew() as exporters, Crew() as crew:
            for kind in KINDS:
                exporters.repeat(partial(attempt, kind), 0.5)
            for lane in (NetworkFaults, Restarts):
                faults = lane(self.lab, self.record, self.dice(lane.__name__), crew.stopping)
                crew.repeat(faults.step, 0)
            time.sleep(self.seconds / 2)
