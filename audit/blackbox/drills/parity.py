"""The last write before a crash is damaged on every replica, no more than its parity covers."""

from functools import partial
from typing import ClassVar

from .. import disks, group
from ..crew import together, until
from ..record import Tampering, now
from ..service import RECOVERY
from ..session import Session, held
from ..stage import Stage

HOME = "use"
SIZES = (600, 5000, 70_000, 300_000)


class Parity(Stage):
    topology = group.plain({HOME: 3})
    promises: ClassVar = {
        "A last write that is damaged everywhere is never forgotten": [
            "LAST_WRITE_IS_DAMAGED",
            "LAST_WRITE_IS_MENDED",
            "NEVER_EMPTY_OR_OLDER",
            "GRANT_SEES_EVERYTHING",
            "DAMAGE_IS_REFUSED",
        ]
    }

    def play(self) -> None:
        self._dice = self.dice("damage")
        served = [
            self._round(f"inventory/last-{size}-{stretch}", size, stretch)
            for size in SIZES
            for stretch in (1, 512)
        ]
        # Another batch may slip in before the crash. The damage is then found, but not mended.
        self.record.note(f"served: {served}")
        self.expect("LAST_WRITE_IS_MENDED", 2 * sum(served) > len(served), served)

    def _round(self, key: str, size: int, stretch: int) -> bool:
        session = Session(self.lab, self.record, HOME, "writer")
        self.service.demand("FULL_SERVICE", key, lambda: session.open().message, now() + RECOVERY)
        holding = held(session.activate(key, create=True))
        session.save(holding)
        write = session.save(holding, size, release=True)
        start = now()
        self.lab.kill(self.lab.hosts)
        session.go_silent()
        damaged = [h for h in self.lab.hosts if disks.smudge(h, write.state, stretch, self._dice)]
        self.record.note(f"invert {stretch} bytes of {key} on {len(damaged)} hosts")
        self.record.tamperings += [Tampering(str(host), start, now()) for host in damaged]
        self.expect("LAST_WRITE_IS_DAMAGED", write.ok and damaged == self.lab.hosts, write)
        together(self.lab.start, self.lab.hosts)
        cycle = partial(self.service.cycle, key, HOME)
        failure = until(cycle, now() + RECOVERY)
        self.expect("DAMAGE_IS_REFUSED", not failure or "UNAVAILABLE" in failure, failure)
        return not failure
