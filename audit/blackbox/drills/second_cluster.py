"""Three hosts of five are declared lost while they are only cut off. Later they do go off."""

import time
from functools import partial
from typing import ClassVar

from .. import group, states, steps, stock
from ..crew import together, until
from ..lab import Host, LabError
from ..record import now
from ..service import RECOVERY
from ..session import held
from ..stage import Stage

HOME = "use"


class SecondCluster(Stage):
    topology = group.plain({HOME: 5}, replicas=2) | {
        "settings": {"session-ttl": "4s", "host-lease": "3s", "standing": "6s"}
    }
    promises: ClassVar = {
        "A rebuild beside hosts that run on gives nothing two owners": [
            "RECOVERY_PROCEEDS",
            "ONLY_ONE_SIDE_SAVES",
            "OLDER_COPIES_CAN_BE_KEPT",
        ]
    }

    def play(self) -> None:
        cut_off, survivors = self.lab.hosts[:3], self.lab.hosts[3:]
        keys = stock.lay(self, HOME, stock.names("split", 80, ["inventory"]))
        names = {host.name for host in survivors}
        astride = [key for key in keys if len(names & set(self.lab.replicas(HOME, key))) == 1]
        # Half are left alone, so that the survivors' copies of them lack nothing.
        contested, spared = astride[::2], astride[1::2]
        if not spared:
            raise LabError("too few objects have a copy on each side")
        self.lab.command("cut", ",".join(map(str, cut_off)), ",".join(map(str, survivors)))
        time.sleep(5)
        steps.recover(self, survivors[0], cut_off, "--rebuild")

        rebuilt, old = self._saved(survivors, contested), self._saved(cut_off, contested)
        self.record.note(f"of {len(contested)}, {len(rebuilt)} are saved here, {len(old)} there")
        if not rebuilt | old:
            raise LabError("neither side saves")
        self.expect("ONLY_ONE_SIDE_SAVES", not rebuilt & old, sorted(rebuilt & old))

        self.lab.switch_off(cut_off)
        if len(rebuilt) < len(contested):
            keep = partial(self.lab.refusal, survivors[0], "cluster", "recover", "--keep-older")
            self.service.demand("OLDER_COPIES_CAN_BE_KEPT", HOME, keep, now() + RECOVERY)
        refused = set(spared) - self._saved(survivors, spared, 2 * RECOVERY)
        self.expect("OLDER_COPIES_CAN_BE_KEPT", not refused, sorted(refused))

    def _saved(self, side: list[Host], keys: list[str], seconds: float = 15) -> set[str]:
        """The objects that an owner on this side can have and save."""
        session, saved = steps.opened(self, HOME, side), set()

        def attempt(key: str) -> None:
            grant = steps.claim(session, key, seconds)
            holding = held(grant)
            write = partial(session.write, holding, holding.version + 1, states.fresh())
            if grant.ok and not until(lambda: write().message, now() + 10):
                saved.add(key)

        together(attempt, keys)
        return saved
