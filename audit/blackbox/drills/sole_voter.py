"""The block with the last records of a sole voter's log reads back as zeros, during a lease."""

import time
from typing import ClassVar

from .. import disks, group, steps
from ..crew import together
from ..record import Tampering, now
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
        "A voter that loses a block forgets no session": [
            "LOG_BEGINS_AGAIN",
            "HELD_IS_REFUSED",
            "OWNER_SAVES_ON",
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
        holding = steps.create(owner, KEY)
        time.sleep(3)
        start = now()
        self.lab.kill([host])
        disks.overwrite(checkpoint.with_suffix(".log"), 0, bytes(4096))
        self.record.tamperings.append(Tampering(str(host), start, now()))
        self.lab.start(host)
        # The log's mark has a copy of that block, so no operator is needed.
        rivals = [steps.opened(self, HOME) for _ in range(RIVALS)]
        for claim in together(lambda rival: steps.claim(rival, KEY, 15), rivals):
            self.expect("HELD_IS_REFUSED", claim.outcome == "OWNED", claim)
        self.expect("OWNER_SAVES_ON", (save := owner.save(holding)).ok, save)
        for session in (owner, *bystanders, *rivals):
            session.close()
