"""Servers on Java, C++, C# and HTTP, in three clusters, vie for overlapping sets of objects."""

import random
import time
from contextlib import ExitStack
from functools import partial
from typing import ClassVar

from .. import group, steps
from ..crew import Crew, together
from ..faults import restart
from ..joint import JointSession
from ..library import LibraryClient, cpp, java, native
from ..record import now
from ..service import RECOVERY
from ..session import held
from ..stage import Stage

# Java's order of these differs from that of their bytes.
KEYS = [
    f"{kind}/{name}" for kind in ("inventory", "escrow") for name in ("a", "\uff21", "\U0001f600")
]
PATIENT_MS = 60_000
CLIENTS = [("use", java), ("use", cpp), ("usc", native), ("can", java), ("can", cpp)]
Player = LibraryClient | JointSession


class Together(Stage):
    topology = group.plain({"use": 4, "usc": 3, "can": 3}) | {"shards": 4}
    promises: ClassVar = {
        "Objects that are activated together come all or none": [
            "RIVALS_DO_NOT_DEADLOCK",
            "ALL_ARE_HELD",
            "SOME_CLAIMS_FAIL",
            "NONE_IS_LEFT_HELD",
            "GRANT_SEES_EVERYTHING",
        ]
    }

    def play(self) -> None:
        lab, dice = self.lab, self.dice("faults")
        self._failures = 0
        with ExitStack() as stack:
            servers = [
                stack.enter_context(LibraryClient(lab, self.record, cluster, f"joint{n}", library))
                for n, (cluster, library) in enumerate(CLIENTS)
            ]
            plain = JointSession(lab, self.record, "usc", "joint")
            plain.open()
            stack.callback(plain.close)
            players: list[Player] = [*servers, *servers, plain]
            with Crew() as crew:
                for server in players:
                    crew.repeat(partial(self._calmly, server, random.Random(dice.random())), 0.02)
                time.sleep(20)
            with Crew() as crew:
                for server in players:
                    crew.repeat(partial(self._hastily, server, random.Random(dice.random())), 0.02)
                end = now() + self.seconds / 2
                while now() < end:
                    restart(lab, self.record, [dice.choice(lab.hosts)])
                    with dice.choice(servers).paused():
                        time.sleep(dice.choice((1, 4, 12)))
            self.expect("SOME_CLAIMS_FAIL", self._failures)
            # The servers still run, so nothing but their own releases can have freed these.
            rival = steps.opened(self, "use")
            for claim in together(partial(steps.claim, rival, seconds=RECOVERY), KEYS):
                self.expect("NONE_IS_LEFT_HELD", claim.ok, claim)
                rival.do("release", held(claim))
            rival.close()

    def _calmly(self, server: Player, dice: random.Random) -> None:
        failure = self._visit(server, dice, "wait", PATIENT_MS, calm=True)
        self.expect("RIVALS_DO_NOT_DEADLOCK", not failure, server.label, failure)

    def _hastily(self, server: Player, dice: random.Random) -> None:
        mode, wait = dice.choice(("fail", "wait", "take")), dice.choice((1, 30, 300, 6000))
        self._failures += bool(self._visit(server, dice, mode, wait, calm=False))

    def _visit(self, server: Player, dice: random.Random, mode: str, wait: int, calm: bool) -> str:
        keys = dice.sample(KEYS, dice.randint(2, 4))
        grants, failure = server.activate_together(keys, mode, wait)
        if grants:
            self.expect("ALL_ARE_HELD", [grant.key for grant in grants] == keys, keys, *grants)
        for save in server.use(grants):
            if calm:
                self.expect("ALL_ARE_HELD", save.ok, save)
        return failure
