"""A standby is rebuilt from the rack that missed its seal, and a retired cluster saves late."""

import time
from functools import partial
from typing import ClassVar

from .. import group, states, steps
from ..crew import until
from ..record import now
from ..service import RECOVERY
from ..stage import Stage

RETIRED, HEIR, STANDBY = "a", "b", "c"
KEY = "escrow/late"
STANDING = 40
OUTWAITED = 1.1 * STANDING  # So long after a host starts, it may seal its copies by itself.


class Seal(Stage):
    topology = group.plain(dict.fromkeys((RETIRED, HEIR, STANDBY), 3)) | {
        "shards": 2,
        "heap": "256MiB",
        "settings": {"standing": f"{STANDING}s"},
    }
    del topology["rtt"]
    promises: ClassVar = {
        "A rebuilt standby confirms no write that the heir will not have": [
            "RECOVERY_PROCEEDS",
            "WRITE_COMES_BEFORE_A_NEW_SEAL",
            "NEVER_EMPTY_OR_OLDER",
            "GRANT_SEES_EVERYTHING",
        ]
    }

    def play(self) -> None:
        survivor, *lost = self.lab.of(STANDBY)
        owner = steps.opened(self, RETIRED)
        holding = steps.create(owner, KEY)
        time.sleep(1)
        self.lab.command("cut", RETIRED, f"{HEIR},{STANDBY}")
        self.lab.kill([survivor])
        self.change(partial(self.operators.retire, HEIR, RETIRED, HEIR))
        time.sleep(OUTWAITED + 5)  # The heir seals the standbys, and reads them.
        self.lab.kill(lost)
        # A rebuild outwaits the lost hosts. That must not use up the survivor's time.
        time.sleep(OUTWAITED)
        returned = now()
        self.lab.start(survivor)
        steps.recover(self, survivor, lost, "--rebuild", "--switched-off", "--unchanged")
        steps.replace(self, lost)
        steps.opened(self, STANDBY).close()
        self.lab.command("heal")

        age = now() - returned
        self.expect("WRITE_COMES_BEFORE_A_NEW_SEAL", owner.live and age < OUTWAITED - 4, age, "s")
        write = partial(owner.write, holding, holding.version + 1, states.fresh())

        def undecided() -> str:
            outcome = write().outcome
            self.record.note(f"the late write, {now() - returned:.0f} s after: {outcome}")
            return "" if outcome in ("OK", "STALE_EPOCH", "SESSION_EXPIRED") else outcome

        until(undecided, now() + 12)
        owner.go_silent()
        reader = steps.opened(self, HEIR)
        claim = steps.claim(reader, KEY, 2 * RECOVERY)
        reader.close()
        self.expect("FULL_SERVICE", claim.ok, claim)
