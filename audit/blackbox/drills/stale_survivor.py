"""A rack that was down when the others were destroyed is recovered, on the operator's best word."""

import time
from typing import ClassVar

from .. import group, steps, stock
from ..crew import together
from ..service import RECOVERY
from ..session import held
from ..stage import Stage

RUINED = "use"
KEYS = stock.names("player", 10)


class StaleSurvivor(Stage):
    topology = group.plain({RUINED: 3, "deu": 3, "jpn": 3})
    promises: ClassVar = {
        "A survivor serves nothing that went on without it": [
            "RECOVERY_PROCEEDS",
            "NEVER_NOT_FOUND",
            "STALE_COPY_IS_REFUSED",
        ]
    }
    goes_on = "deu"  # Where the players are while the rack is down.

    def play(self) -> None:
        (survivor,) = self.lab.leader(RUINED)  # A rebuild needs a voter.
        lost = [host for host in self.lab.of(RUINED) if host is not survivor]
        stock.lay(self, RUINED, KEYS)
        time.sleep(3)
        self.lab.kill([survivor])
        time.sleep(3)
        owner = steps.opened(self, self.goes_on)
        saves = together(lambda key: owner.save(held(steps.claim(owner, key, RECOVERY))), KEYS)
        time.sleep(3)
        self.lab.kill(lost)
        self.lab.start(survivor)
        steps.recover(self, survivor, lost, "--rebuild", "--switched-off", "--unchanged")
        steps.replace(self, lost)
        rival = steps.opened(self, RUINED)
        claims = together(lambda key: steps.claim(rival, key, RECOVERY), KEYS)
        for save, claim in zip(saves, claims, strict=True):
            current = self.goes_on == RUINED and claim.state == save.state
            self.expect("STALE_COPY_IS_REFUSED", save.ok and (current or not claim.ok), save, claim)
        for session in (owner, rival):
            session.close()


class StaleSurvivorOfWrites(StaleSurvivor):
    topology = group.plain({RUINED: 4, "deu": 3, "jpn": 3})
    goes_on = RUINED
