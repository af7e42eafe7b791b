"""The block with the last records of a sole voter's log reads back as zeros, during a lease."""

import time
from typing import ClassVar

from .. import disks, group, steps
from ..crew import together, until
from ..record import Tampering, now
from ..service import RECOVERY
from ..session import Session
from ..stage import Stage

HOME, KEY = "use", "inventory/held"
RIVALS = 20  # So many that one would be given the number of the owner's session.


class SoleVoter(Stage):
    topology = group.plain({HOME: 1}) | {
        "shards": 1,
        "settings": {"session-ttl": "60s"},
        "classes": {"inventory": {"replicas": 1, "survive": "rack"}},
    }
    promises: ClassVar = {
        "A voter that has forgotten a session grants none of its objects": [
            "LOG_BEGINS_AGAIN",
            "HELD_IS_REFUSED",
        ]
    }

    def play(self) -> None:
        (host,) = self.lab.hosts
        checkpoint = host.data / "files" / "controller.raft"
        before = checkpoint.stat().st_ino
        # Ordinary use until the next checkpoint, so that the last records are in the first block.
        for _ in range(600):
            if checkpoint.stat().st_ino == before:
                steps.opened(self, HOME).close()
        self.expect("LOG_BEGINS_AGAIN", checkpoint.stat().st_ino != before)
        *bystanders, owner = (steps.opened(self, HOME) for _ in range(13))
        steps.create(owner, KEY)
        time.sleep(3)
        start = now()
        self.lab.kill([host])
        disks.overwrite(checkpoint.with_suffix(".log"), 0, bytes(4096))
        self.record.tamperings.append(Tampering(str(host), start, now()))
        self.lab.start(host)
        rivals = [Session(self.lab, self.record, HOME, "rival") for _ in range(RIVALS)]
        self.record.note(until(lambda: rivals[0].open().message, now() + RECOVERY) or "it opens")
        opened = [rival for rival in rivals if rival.live or rival.open().ok]
        claims = together(lambda rival: steps.claim(rival, KEY, 15), opened)
        # A cluster that waits for an operator opens no session. Any other must know the owner.
        self.expect("HELD_IS_REFUSED", all(claim.outcome == "OWNED" for claim in claims), *claims)
        for session in (owner, *bystanders, *rivals):
            session.close()
