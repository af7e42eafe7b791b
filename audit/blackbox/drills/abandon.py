"""A cluster is abandoned while it is only cut off and its owners go on saving. Then it returns."""

from functools import partial
from typing import ClassVar

from .. import group, stock
from ..api import Answer
from ..crew import Crew
from ..record import Abandonment, now
from ..session import Session, held
from ..stage import Stage

CLUSTERS = ("use", "deu", "swe")
STANDING, ISOLATION = 6, 6


class Abandon(Stage):
    topology = group.plain(dict.fromkeys(CLUSTERS, 3)) | {
        "settings": {
            "standing": f"{STANDING}s",
            "isolation-limit": f"{ISOLATION}s",
            "host-lease": "3s",
        }
    }
    promises: ClassVar = {
        "Abandoning loses only what it must, and says so": [
            "ABANDONING_WAITS",
            "ABANDONED_SERVES_NOTHING",
            "LOSS_IS_SAID",
            "LOST_ONLY_IF_ABANDONED",
            "RESTARTS_ONLY_BY_CONSENT",
            "GRANT_SEES_EVERYTHING",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        doomed, *others = self.dice("doomed").sample(CLUSTERS, len(CLUSTERS))
        here, there = others
        keys = stock.lay(self, doomed, stock.names("born", 20) + ["inventory", "escrow"] * 3)
        keys += stock.lay(self, doomed, stock.lay(self, here, stock.names("immigrant", 10)))
        gone = stock.lay(self, doomed, stock.names("emigrant", 10) + ["inventory"] * 3)
        stock.lay(self, there, gone)

        owner = Session(self.lab, self.record, doomed, "owner")
        owner.open()
        holding = held(owner.activate("inventory/held", create=True))
        lost = [holding.key, *(key for key in keys if key.startswith("inventory/"))]
        safe = gone + [key for key in keys if key not in lost]
        with Crew() as crew:
            crew.repeat(partial(owner.save, holding), 0.1)
            self._cut_and_abandon(doomed, others)
            self._expect_lost(here, lost)
            # Consent must empty nothing that is still there.
            stock.touch(self, there, lost[::2] + safe, acceptLoss=True)
            stock.lay(self, here, stock.names("later", 5))
            self.lab.command("heal")
            self.change(partial(self.operators.add, here, doomed))
            self.await_handover(f"after adding {doomed} again")
            self._expect_lost(doomed, lost[1::2])
            stock.touch(self, doomed, lost, acceptLoss=True)
        owner.close()
        self.service.full_service(now())

    def _cut_and_abandon(self, doomed: str, others: list[str]) -> None:
        self.lab.command("cut", doomed, ",".join(others))
        self.record.note(f"cut off {doomed}")
        retired = now()
        self.change(partial(self.operators.retire, others[0], doomed))

        def abandon() -> Answer:
            start = now()
            answer = self.operators.abandon(others[0], doomed)
            if answer.ok:
                self.record.abandonments.append(Abandonment(doomed, start, now()))
                waited = now() - retired
                self.expect("ABANDONING_WAITS", waited >= 1.1 * (STANDING + ISOLATION), waited, "s")
            return answer

        self.change(abandon)

    def _expect_lost(self, cluster: str, keys: list[str]) -> None:
        for claim in stock.touch(self, cluster, keys, create=True):
            self.expect("LOSS_IS_SAID", claim.outcome == "LOST", claim)
