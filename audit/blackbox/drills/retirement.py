"""A cluster is retired, and then its heir while dark. Faults go on until each handover ends."""

import time
from functools import partial
from typing import ClassVar

from .. import group, stock
from ..catalog import Shipment, export_everything
from ..crew import together, until
from ..faults import pause, restart
from ..record import now
from ..service import HANDOVER, RECOVERY
from ..stage import Stage

CLUSTERS = ("use", "usc", "can", "usw")
OBJECTS = 10_000  # Of each kind.
HARRY = 120  # Seconds after which faults stop, since nothing is promised to finish under them.


class Retirement(Stage):
    topology = group.plain(dict.fromkeys(CLUSTERS, 4))
    promises: ClassVar = {
        "Two retirements run to their ends under faults": [
            "STRUCK_DURING_HANDOVER",
            "SAFE_TO_SWITCH_OFF",
            "OUTLIVES_A_CLUSTER",
            "STRANDED_IS_LISTED",
            "EXPORT_OMITS_NOTHING",
            "EXPORT_IS_GENUINE_AND_NEW",
            "IMPORTED_IS_THERE",
            "NO_EVICTION",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        self._dice = self.dice("retirement")
        leaver, heir, next_heir, self._bystander = self._dice.sample(CLUSTERS, len(CLUSTERS))
        inventories, escrows = (stock.names("old", OBJECTS, [k]) for k in ("inventory", "escrow"))
        for keys in (inventories, escrows):
            Shipment(self, keys, [leaver]).deliver(self.lab.of(leaver), now() + HANDOVER)
        self._wanted = inventories[::20] + escrows[::20]
        with self.load():
            with self.steady("retirement elsewhere", [self._bystander]):
                self.change(partial(self.operators.retire, self._bystander, leaver, heir))
                self._harry(leaver, heir)

            dark = self.lab.of(heir)
            self.lab.kill(dark)
            self.change(partial(self.operators.retire, self._bystander, heir, next_heir))
            self._expect_stranded(set(inventories) - set(self._wanted))
            for key in escrows[1::1000]:
                cycle = partial(self.service.cycle, key, self._bystander)
                self.service.demand("OUTLIVES_A_CLUSTER", key, cycle, now() + RECOVERY)
            together(self.lab.start, dark)
            self._harry(heir, next_heir)
            healed = now()
        self.service.full_service(healed)
        stock.lay(self, next_heir, inventories[7::100] + escrows[7::100])
        export_everything(self)

    def _harry(self, leaver: str, heir: str) -> None:
        """Strikes both ends, and switches the leaver off as soon as that is called safe."""
        needed = partial(self.service.needed, leaver, self._bystander)
        start, strikes = now(), 0
        while until(needed, now() + self._dice.uniform(2, 6)) and now() < start + HARRY:
            self._strike(leaver, heir)
            strikes += 1
            stock.touch(self, self._bystander, self._dice.sample(self._wanted, 20))
        self.expect("STRUCK_DURING_HANDOVER", strikes)
        self.service.demand("SAFE_TO_SWITCH_OFF", leaver, needed, now() + RECOVERY + HANDOVER)
        self.lab.switch_off(self.lab.of(leaver))
        self.record.note(f"{leaver} is off, after {now() - start:.0f} s and {strikes} faults")
        # What the heir took over must be on its disks by now.
        restart(self.lab, self.record, self.lab.of(heir))

    def _strike(self, leaver: str, heir: str) -> None:
        dice = self._dice
        cluster, seconds = dice.choice((leaver, heir)), dice.uniform(1, 5)
        hosts = dice.choice((self.lab.leader(cluster), dice.sample(self.lab.of(cluster), 1)))
        match dice.choice(("kill", "kill", "kill all", "pause", "cut")):
            case "kill":
                restart(self.lab, self.record, hosts, partial(time.sleep, seconds))
            case "kill all":
                restart(self.lab, self.record, self.lab.of(cluster))
            case "pause":
                pause(self.record, hosts, seconds)
            case "cut":
                self.record.note(f"cut {leaver} from {heir}")
                self.lab.command("cut", leaver, heir, *dice.choice(([], ["--one-way"])))
                time.sleep(seconds)
                self.lab.command("heal")

    def _expect_stranded(self, keys: set[str]) -> None:
        words = ("object", "list", "inventory", "--stranded")
        _, said = self.lab.operate(self.lab.of(self._bystander)[0], *words)
        missing = keys - {f"inventory/{line.split(' ')[0]}" for line in said.splitlines()}
        self.expect("STRANDED_IS_LISTED", not missing, len(missing), "are not:", said[-300:])
