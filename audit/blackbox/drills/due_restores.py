"""Backups are cut amid writes that each set a new due time, and then restored."""

import time
from functools import partial
from typing import ClassVar

from .. import group, states, steps, stock
from ..crew import Crew
from ..mail import Part, named
from ..record import Record, now
from ..service import RECOVERY
from ..session import Holding, path_of
from ..stage import Stage

HOME, BACKUPS = "use", 3


class DueRestores(Stage):
    topology = group.plain({HOME: 3}) | {"shards": 8}
    del topology["classes"]["escrow"]
    promises: ClassVar = {
        "A restored state has the due time of its write": ["AFTER_A_WRITE", "AFTER_AN_ATOMIC_WRITE"]
    }

    def play(self) -> None:
        lab, host = self.lab, self.lab.hosts[0]
        self._game = steps.opened(self, HOME, record=Record())
        self._dues: dict[str, int] = {}
        sizes = {"AFTER_A_WRITE": 1, "AFTER_AN_ATOMIC_WRITE": 4}
        rules: dict[str, str] = {}
        folders = [str(lab.folder.with_name(f"backup{n}")) for n in range(BACKUPS)]
        with Crew() as crew:
            for n, (rule, size) in enumerate(list(sizes.items()) * 6):
                keys = stock.names(f"set{n}", size, ["inventory"])
                rules |= dict.fromkeys(keys, rule)
                crew.repeat(partial(self._save, [steps.create(self._game, k) for k in keys]), 0)
            for folder in folders:
                attempt = partial(lab.refusal, host, "backup", folder)
                self.service.demand("BACKUP_SUCCEEDS", folder, attempt, now() + RECOVERY)
        self._game.close()
        for folder in folders:
            steps.require(self, host, "restore", folder, "--overwrite")
            for key, rule in rules.items():
                seen = lab.game_server.call(host.url, "GET", path_of(key) + "/look").body
                due = self._dues.get(states.decode(seen["state"]))
                self.expect(rule, seen.get("dueAt") == due, key, seen.get("dueAt"), "is not", due)

    def _save(self, holdings: list[Holding]) -> None:
        parts, due = list(map(Part, holdings)), int(1000 * time.time())
        self._dues |= {part.state: due for part in parts}
        writes = [named(part.holding.key) | part.body() | {"dueAt": due} for part in parts]
        body = {"session": self._game.id, "writes": writes}
        if self.lab.game_server.call(self.lab.hosts[0].url, "POST", "/v1/write", body).ok:
            for holding in holdings:
                holding.version += 1
