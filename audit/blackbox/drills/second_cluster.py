"""Three hosts of five are only cut off when a rebuild is tried."""

import time
from functools import partial
from typing import ClassVar

from .. import group, states, steps, stock
from ..crew import together, until
from ..lab import Host, LabError
from ..record import now
from ..service import RECOVERY
from ..session import Holding, Session, held
from ..stage import Stage

HOME = "use"
CONTESTED = 32


class SecondCluster(Stage):
    """A lone cluster refuses it, until they have gone off."""

    topology = group.plain({HOME: 5}, replicas=2) | {
        "settings": {"session-ttl": "4s", "host-lease": "3s", "standing": "6s"}
    }
    promises: ClassVar = {
        "A rebuild beside hosts that run on gives nothing two owners": [
            "RECOVERY_NEEDS_CONSENT",
            "RECOVERY_PROCEEDS",
            "ONLY_ONE_SIDE_SAVES",
            "OLDER_COPIES_CAN_BE_KEPT",
        ]
    }

    def play(self) -> None:
        cut_off, survivors = self.lab.hosts[:3], self.lab.hosts[3:]
        keys = stock.lay(self, HOME, stock.names("split", 160, ["inventory"]))
        names = {host.name for host in survivors}
        astride = [key for key in keys if len(names & set(self.lab.replicas(HOME, key))) == 1]
        # Some are left alone, so that the survivors' copies of them lack nothing.
        contested, spared = astride[:CONTESTED], astride[CONTESTED:]
        if not spared:
            raise LabError("too few objects have a copy on each side")
        self.lab.command("cut", ",".join(map(str, cut_off)), ",".join(map(str, survivors)))
        time.sleep(5)
        lose = ",".join(host.name for host in cut_off)
        said = self.lab.refusal(survivors[0], "cluster", "recover", "--rebuild", "--lose", lose)
        self.expect("RECOVERY_NEEDS_CONSENT", "--switched-off" in said, "recover said:", said)

        old = self._saved(cut_off, contested)
        self.record.note(f"of {len(contested)}, {len(old)} are saved by the hosts that run on")
        if not old:
            raise LabError("neither side saves")
        for host in survivors:
            self.expect("ONLY_ONE_SIDE_SAVES", not self.lab.get(host, "/health").ok, host, "grants")

        self.lab.switch_off(cut_off)
        steps.recover(self, survivors[0], cut_off, "--rebuild", "--switched-off", "--unchanged")
        early = self._saved(survivors, sorted(old))
        self.expect("ONLY_ONE_SIDE_SAVES", not early, sorted(early))
        keep = partial(self.lab.refusal, survivors[0], "cluster", "recover", "--keep-older")
        self.service.demand("OLDER_COPIES_CAN_BE_KEPT", HOME, keep, now() + RECOVERY)
        kept = self._saved(survivors, spared, 2 * RECOVERY)
        refused = set(spared) - kept
        self.expect("OLDER_COPIES_CAN_BE_KEPT", not refused, sorted(refused))

    def _saved(self, side: list[Host], keys: list[str], seconds: float = 15) -> set[str]:
        """What an owner on that side can save."""
        session = steps.opened(self, HOME, side)
        saved: set[str] = set()

        def attempt(key: str) -> None:
            grant = steps.claim(session, key, seconds)
            if grant.ok and _saves(session, held(grant)):
                saved.add(key)

        together(attempt, keys)
        return saved


class SecondClusterOfThree(SecondCluster):
    """Beside two other clusters it goes ahead with no word that they are off, and they run on."""

    topology = SecondCluster.topology | group.plain({HOME: 5, "deu": 3, "jpn": 3}, replicas=2)
    promises: ClassVar = {
        "Owners at hosts that a rebuild left out get no rivals": [
            "RECOVERY_PROCEEDS",
            "ONLY_ONE_SIDE_SAVES",
        ]
    }

    def play(self) -> None:
        cut_off, survivors = self.lab.of(HOME)[:3], self.lab.of(HOME)[3:]
        keys = stock.lay(self, HOME, stock.names("split", CONTESTED, ["inventory"]))
        owner = steps.opened(self, HOME, cut_off)
        holdings = [held(steps.claim(owner, key, RECOVERY)) for key in keys]
        rest = [host for host in self.lab.hosts if host not in cut_off]
        self.lab.command("cut", ",".join(map(str, cut_off)), ",".join(map(str, rest)))
        steps.recover(self, survivors[0], cut_off, "--rebuild", "--unchanged")

        new: set[str] = set()
        for side in (survivors, self.lab.of("deu")):
            rival = Session(self.lab, self.record, side[0].cluster, "rival")
            rival.only = side
            if not until(partial(_opening, rival), now() + RECOVERY):
                grants = together(partial(steps.claim, rival, seconds=15), keys)
                new |= {key for key, grant in zip(keys, grants, strict=True) if grant.ok}
        if not any(together(partial(_saves, owner), holdings)):
            raise LabError("the hosts that run on save nothing")
        self.expect("ONLY_ONE_SIDE_SAVES", not new, sorted(new))


def _opening(session: Session) -> str:
    return session.open().message


def _saves(session: Session, holding: Holding) -> bool:
    write = partial(session.write, holding, holding.version + 1, states.fresh())
    return not until(lambda: write().message, now() + 10)
