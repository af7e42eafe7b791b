"""A keeper of the directory is rebuilt from the rack that missed its votes for new names."""

import time
from typing import ClassVar

from .. import group, steps, stock
from ..crew import together
from ..service import RECOVERY
from ..session import held
from ..stage import Stage

KEEPER, HOME, AWAY = "use", "deu", "jpn"
KEYS = stock.names("new", 4, ["inventory"])


class ForgottenVotes(Stage):
    topology = group.plain(dict.fromkeys((KEEPER, HOME, AWAY), 3)) | {"shards": 2}
    del topology["rtt"], topology["classes"]["escrow"]
    promises: ClassVar = {
        "No name is created twice": ["RECOVERY_PROCEEDS", "NAMES_ARE_CREATED", "CREATED_ONCE"]
    }

    def play(self) -> None:
        survivor, *lost = self.lab.of(KEEPER)
        owner = steps.opened(self, HOME)
        self.lab.command("cut", AWAY, f"{KEEPER},{HOME}")
        self.lab.kill([survivor])
        firsts = together(lambda key: steps.claim(owner, key, RECOVERY, create=True), KEYS)
        saves = [owner.save(held(first)) for first in firsts if first.ok]
        self.expect("NAMES_ARE_CREATED", sum(save.ok for save in saves) == len(KEYS), *firsts)
        self.lab.kill(lost)
        self.lab.command("heal")
        self.lab.start(survivor)
        steps.recover(self, survivor, lost, "--rebuild", "--switched-off", "--unchanged")
        steps.replace(self, lost)
        rival = steps.opened(self, KEEPER)
        probe = steps.claim(rival, "inventory/probe", 40, create=True)
        self.expect("NAMES_ARE_CREATED", probe.ok, probe)
        self.lab.command("cut", HOME, f"{KEEPER},{AWAY}")
        seconds = together(lambda key: steps.claim(rival, key, 20, create=True), KEYS)
        self.lab.command("heal")
        time.sleep(6)
        for first, second in zip(firsts, seconds, strict=True):
            self.expect("CREATED_ONCE", not (first.ok and second.ok), first, second)
        for session in (owner, rival):
            session.close()
