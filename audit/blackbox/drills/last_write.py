"""A bit flips in the last write before a crash, where damage looks like a torn write."""

import time
from functools import partial
from typing import ClassVar

from .. import disks, group, stock
from ..crew import together
from ..lab import Host
from ..record import Tampering, now
from ..service import RECOVERY
from ..session import Session, held
from ..stage import Stage

HOME = "use"
ROUNDS = 4


class LastWrite(Stage):
    topology = group.plain({HOME: 3})
    topology["classes"]["mail"]["replicas"] = 1
    promises: ClassVar = {
        "A damaged last write is mended or refused, never forgotten": [
            "LAST_WRITE_IS_DAMAGED",
            "NEVER_EMPTY_OR_OLDER",
            "GRANT_SEES_EVERYTHING",
            "DAMAGE_IS_REFUSED",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        self._dice = self.dice("flips")
        for n in range(ROUNDS):
            key = f"inventory/last-{n}"
            *damaged, sound = self._dice.sample(self.lab.hosts, 3)
            self._crash_and_flip(key, damaged[: 1 + n % 2])
            # These two are a majority, and may not know of the write.
            together(self.lab.start, damaged)
            self._pester(key, 15)
            self.lab.start(sound)
            cycle = partial(self.service.cycle, key, HOME)
            self.service.demand("FULL_SERVICE", key, cycle, now() + RECOVERY)
        self.service.full_service(now())
        self._crash_and_flip("mail/only-copy", self.lab.hosts)
        together(self.lab.start, self.lab.hosts)
        self._pester("mail/only-copy", 20)
        for claim in stock.touch(self, HOME, ["mail/only-copy"], create=True):
            self.expect("DAMAGE_IS_REFUSED", claim.ok or claim.outcome == "UNAVAILABLE", claim)

    def _crash_and_flip(self, key: str, hosts: list[Host]) -> None:
        session = Session(self.lab, self.record, HOME, "writer")
        session.open()
        holding = held(session.activate(key, create=True))
        session.save(holding)
        write = session.save(holding, release=True)
        start = now()
        self.lab.kill(self.lab.hosts)
        session.go_silent()
        damaged = [host for host in hosts if disks.flip(host, write.state, self._dice)]
        self.record.note(f"flip a bit of {key} on {','.join(map(str, damaged))}")
        self.record.tamperings += [Tampering(str(host), start, now()) for host in damaged]
        self.expect("LAST_WRITE_IS_DAMAGED", write.ok and damaged, write)

    def _pester(self, key: str, seconds: float) -> None:
        """Long enough for the writer's lease to end. The judge looks at whatever is granted."""
        end = now() + seconds
        while now() < end and self.service.cycle(key, HOME):
            time.sleep(0.3)
