"""Two racks of three are destroyed under load, and the runbook is followed."""

import shutil
import time
from contextlib import suppress
from functools import partial
from typing import ClassVar

from .. import group, stock
from ..crew import together
from ..lab import Host, LabError
from ..record import Tampering, now
from ..service import RECOVERY
from ..session import Session
from ..stage import Stage

CLUSTERS = ("use", "deu", "swe")


class Recover(Stage):
    topology = group.plain(dict.fromkeys(CLUSTERS, 3))
    promises: ClassVar = {
        "One rack of three recovers a cluster": [
            "RECOVERY_NEEDS_CONSENT",
            "RECOVERY_PROCEEDS",
            "RECOVERY_ENDS_SESSIONS",
            "LOST_DISK_IS_REFUSED",
            "NO_EVICTION",
            "GRANT_SEES_EVERYTHING",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        dice = self.dice("ruin")
        ruined, *others = dice.sample(CLUSTERS, len(CLUSTERS))
        survivor, *lost = dice.sample(self.lab.of(ruined), 3)
        with self.load():
            stock.lay(self, ruined, stock.names("cold", 60))
            with self.steady("ruin elsewhere", others):
                time.sleep(dice.uniform(1, 4))
                session = Session(self.lab, self.record, ruined, "bystander")
                session.open()
                start = now()
                self.lab.kill(lost)
                self.record.note(f"destroy all of {ruined} but {survivor}")
                time.sleep(3)
                self._rebuild(survivor, lost)
                self._bring_back(lost[0])
                for host in lost:
                    shutil.rmtree(host.data)
                    self.record.tamperings.append(Tampering(str(host), start, now()))
                together(self.lab.start, lost)
                self.record.note("replacements are started")
            healed = now()
        self.service.full_service(healed)
        claim = session.activate("inventory/bystander", create=True)
        self.expect("RECOVERY_ENDS_SESSIONS", claim.outcome == "SESSION_EXPIRED", claim)
        # Its controller abstains at first, and must have its vote back for this.
        self.lab.kill(self.lab.of(others[0]))
        self.change(partial(self.operators.retire, ruined, others[0]))

    def _rebuild(self, survivor: Host, lost: list[Host]) -> None:
        def recover(*words: str) -> str:
            status, said = self.lab.operate(survivor, "cluster", "recover", *words)
            return said if status else ""

        names = [host.name for host in lost]
        for words in ((), ("--rebuild", "--lose", names[0])):
            said = recover(*words)
            self.expect(
                "RECOVERY_NEEDS_CONSENT", names[1] in said, "recover", *words, "said:", said
            )
        answers = ("--switched-off", "--unchanged")
        rebuild = partial(recover, "--rebuild", "--lose", ",".join(names), *answers)
        self.service.demand("RECOVERY_PROCEEDS", str(survivor), rebuild, now() + RECOVERY)

    def _bring_back(self, host: Host) -> None:
        """It may well stop by itself."""
        with suppress(LabError):
            self.lab.start(host)
        for _ in range(20):
            time.sleep(0.2)
            self.expect(
                "LOST_DISK_IS_REFUSED", not self.lab.get(host, "/health").ok, host, "grants"
            )
        self.lab.kill([host])
