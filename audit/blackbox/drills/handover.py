"""A retirement with enough objects to fill bundles, while both of its ends crash."""

import time
from functools import partial
from typing import ClassVar

from .. import group, stock
from ..faults import restart
from ..record import now
from ..service import HANDOVER, RECOVERY
from ..stage import Stage

CLUSTERS = ("use", "usc", "can", "usw")


class Handover(Stage):
    topology = group.plain(dict.fromkeys(CLUSTERS, 3))
    promises: ClassVar = {
        "Handover loses nothing": [
            "CRASHED_DURING_HANDOVER",
            "SAFE_TO_SWITCH_OFF",
            "DELETED_STAYS_DELETED",
            "NEVER_EMPTY_OR_OLDER",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        dice = self.dice("handover")
        leaver, heir, other, _ = dice.sample(CLUSTERS, len(CLUSTERS))
        keys = stock.lay(self, leaver, stock.names("born", 400) + ["inventory", "escrow"] * 15)
        dice.shuffle(keys)
        stock.lay(self, other, keys[:80])
        stock.lay(self, leaver, stock.lay(self, other, stock.names("immigrant", 40)))
        deleted = stock.lay(self, leaver, stock.names("deleted", 20), "delete")

        self.change(partial(self.operators.retire, other, leaver, heir))
        for n, cluster in enumerate(dice.sample((leaver, heir), 2)):
            time.sleep(dice.uniform(0.2, 1.5))
            if n == 0:
                self.expect("CRASHED_DURING_HANDOVER", self.service.unfinished())
            restart(self.lab, self.record, dice.sample(self.lab.of(cluster), dice.choice((1, 3))))
            stock.touch(self, other, dice.sample(keys, 30), create=True)

        needed = partial(self.service.needed, leaver, other)
        self.service.demand("SAFE_TO_SWITCH_OFF", leaver, needed, now() + RECOVERY + HANDOVER)
        # What the heir took over must be on its disks by now.
        self.lab.kill(self.lab.of(leaver))
        restart(self.lab, self.record, self.lab.of(heir))
        self.service.full_service(now())
        stock.lay(self, heir, deleted)
