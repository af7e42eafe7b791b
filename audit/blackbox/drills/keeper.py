"""One of the directory's two keepers is destroyed, and abandoned, before a newcomer has it all."""

import time
from functools import partial
from typing import ClassVar

from .. import group, steps, stock
from ..crew import together
from ..lab import Host
from ..record import now
from ..stage import Stage

HOME, DOOMED, NEW = "use", "deu", "jpn"
WIDE = {"hosts": 6, "rack-sizes": [1, 1, 4]}  # Three of its hosts have all copies of some shards.


class Keeper(Stage):
    topology = group.plain({HOME: 3, DOOMED: 3}) | {
        "clusters": {HOME: {"hosts": 3}, DOOMED: {"hosts": 3}, NEW: WIDE},
        "heap": "192MiB",
        "settings": {
            "session-ttl": "4s",
            "host-lease": "3s",
            "standing": "6s",
            "isolation-limit": "6s",
        },
    }
    # Kept in the newcomer's large rack, since a handover that was held up too would put off the
    # abandonment.
    topology["classes"]["escrow"].update(rules=[f"host != {NEW}/h1", f"host != {NEW}/h2"])
    promises: ClassVar = {
        "Names are created after a keeper of the directory is abandoned": [
            "ABANDONED_DURING_A_HANDOVER",
            "CHANGE_ACCEPTED",
            "HANDOVER_FINISHES",
            "NEW_NAME_IS_CREATED",
        ]
    }

    def play(self) -> None:
        stock.lay(self, HOME, stock.names("old", 100, ["inventory"]))
        away = self._one_of_each_rack()
        self.change(partial(self.operators.add, HOME, NEW))
        # The other keeper could finish alone, if the newcomer had a copy of every shard.
        self.lab.kill([*away, *self.lab.of(DOOMED)])
        self.lab.switch_off(self.lab.of(DOOMED))
        time.sleep(8)
        self._expect_open_slots()
        self.change(partial(self.operators.retire, HOME, DOOMED))
        time.sleep(12)  # Its standing and its isolation limit.
        self._expect_open_slots()
        self.change(partial(self.operators.abandon, HOME, DOOMED))
        together(self.lab.start, away)
        self.service.demand("HANDOVER_FINISHES", NEW, self.service.unfinished, now() + 45)
        for cluster in (HOME, NEW):
            self._create(cluster)

    def _one_of_each_rack(self) -> list[Host]:
        """Those that the newcomer's controller can best do without."""
        hosts = self.lab.of(NEW)
        voters = self.lab.get(hosts[0], "/v1/cluster").body["voters"]
        hosts.sort(key=lambda host: host.name not in voters)
        return list({host.rack: host for host in hosts}.values())

    def _expect_open_slots(self) -> None:
        body = self.lab.get(self.lab.of(HOME)[0], "/v1/status").body
        slots = [row for row in body.get("unfinished", []) if not row.get("className")]
        self.record.note(f"{len(slots)} of the directory's lists are unfinished: {slots[:1]}")
        self.expect("ABANDONED_DURING_A_HANDOVER", slots, "the directory was handed over")

    def _create(self, cluster: str) -> None:
        session = steps.opened(self, cluster)
        session.attempts = 1

        def create(key: str) -> None:
            claim = steps.claim(session, key, 5, create=True)
            self.expect("NEW_NAME_IS_CREATED", claim.ok, claim)

        together(create, stock.names(f"new-{cluster}", 16, ["inventory"]))
        session.close()
