"""Minted objects in a snapshot are deleted and forgotten, and then that snapshot is put back."""

import time
from functools import partial
from itertools import product
from typing import ClassVar

from .. import group, machines, steps, stock
from ..crew import together
from ..record import Record, now
from ..service import RECOVERY
from ..stage import Stage

OLDER, SOUND, THIRD = CLUSTERS = ("use", "usc", "can")
KINDS = ("inventory", "escrow")


class ForgottenMints(Stage):
    topology = group.plain(dict.fromkeys(CLUSTERS, 3)) | {
        "shards": 2,
        "quota": "256MiB",
        "settings": {"standing": "8s", "host-lease": "3s"},
    }
    promises: ClassVar = {
        "After --keep-older, all clusters agree on whether an object exists": [
            "RECOVERY_PROCEEDS",
            "CLUSTERS_AGREE",
            "PROTECTED_STAYS_DELETED",
        ]
    }
    one_group = False
    forgetting = 70  # Seconds until a minted id's tombstone, and the pointers to it, are gone.

    def play(self) -> None:
        hosts = self.lab.of(OLDER)
        stories = {
            (born, ended): stock.lay(self, OLDER, stock.lay(self, born, KINDS * 3))
            for born, ended in product((OLDER, SOUND), CLUSTERS)
        }
        time.sleep(3)
        machines.snapshot(hosts)
        for (_, ended), keys in stories.items():
            stock.lay(self, ended, keys, "delete")
        time.sleep(self.forgetting)
        self.lab.kill(hosts)
        machines.put_back(hosts)
        together(self.lab.start, hosts)
        time.sleep(4)
        for word in ("--put-back", "--keep-older"):
            attempt = partial(self.lab.refusal, hosts[0], "cluster", "recover", word)
            self.service.demand("RECOVERY_PROCEEDS", word, attempt, now() + RECOVERY)
        time.sleep(12)

        sessions = [steps.opened(self, cluster, record=Record()) for cluster in CLUSTERS]
        for (born, ended), keys in stories.items():
            for key in keys:
                claims = [session.activate(key) for session in sessions]
                story = f"minted in {born} and deleted in {ended}:"
                found = {claim.outcome in ("OK", "OWNED") for claim in claims}
                self.expect("CLUSTERS_AGREE", len(found) == 1, story, *claims)
                if key.startswith("escrow/"):
                    self.expect("PROTECTED_STAYS_DELETED", found == {False}, story, *claims)
        together(lambda session: session.close(), sessions)
