"""The only host of a rack returns with a gap, and soon afterwards the other racks are destroyed."""

import signal
import time
from typing import ClassVar

from .. import group, states, steps, stock
from ..crew import together
from ..record import now
from ..stage import Stage

HOME = "use"


class RefillingSurvivor(Stage):
    topology = group.plain({HOME: 4}) | {
        "clusters": {HOME: {"hosts": 4, "racks": 3}},
        "shards": 16,
    }
    del topology["classes"]["escrow"]
    promises: ClassVar = {
        "A survivor that was being refilled keeps the saves that it has": [
            "SAVES_PRECEDE_THE_RUIN",
            "RECOVERY_PROCEEDS",
            "GRANT_SEES_EVERYTHING",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        lab = self.lab
        mate, survivor, _, restarted = lab.hosts
        lost = [host for host in lab.hosts if host is not survivor]
        assert mate.rack == restarted.rack
        # These are never acknowledged, and the others commit them without the survivor.
        early = steps.opened(self, HOME, only=lost)
        early.attempts = 1
        survivor.signal(signal.SIGSTOP)
        claims = together(early.activate, ["inventory"] * 32)
        lab.kill([survivor])
        self.record.note(f"as it loses power: {stock.outcomes(claims)}")
        early.close()
        time.sleep(20)

        lab.kill([restarted])
        lab.start(survivor)
        game, end = steps.opened(self, HOME, only=[mate]), now() + 3
        saved = 0
        while now() < end or not saved:
            saved += game.mint("inventory", states.fresh()).ok
        lab.kill(lost)
        game.go_silent()
        self.expect("SAVES_PRECEDE_THE_RUIN", saved >= 16, saved)
        steps.recover(self, survivor, lost, "--rebuild", "--switched-off", "--unchanged")
        steps.replace(self, lost)
        self.service.full_service(now())
