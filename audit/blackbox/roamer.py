"""A game server that competes with those of every cluster, and does not always behave."""

import random
import threading
from dataclasses import dataclass, field
from functools import partial

from . import states
from .lab import Lab
from .record import Call, Record, now
from .session import Holding, Session, held

CLASSES = ("inventory", "escrow", "mail")
NAMES = ("alice", "bob", "a b+c", "50%/é?", "雪", "p6", "p7", "p8", "p9", "p10")
SIZES = (16, 16, 64, 1024, 1024, 20_000, 70_000)  # The last is too large for a scout.
OUTSTAY = 14  # Seconds: longer than a session's lease, and than a `take`.


@dataclass
class Market:
    """What the roamers tell each other."""

    recent: list[str] = field(default_factory=list)
    versions: dict[str, int] = field(default_factory=dict)


class Roamer:
    def __init__(
        self,
        lab: Lab,
        record: Record,
        cluster: str,
        dice: random.Random,
        market: Market,
        stopping: threading.Event,
    ) -> None:
        self._new_session = partial(Session, lab, record, cluster, f"roamer-{cluster}")
        self._clusters = lab.clusters
        self._dice = dice
        self._market = market
        self._stopping = stopping
        self._past: list[tuple[Session, Holding]] = []
        self.session = self._new_session()

    def step(self) -> None:
        if not self.session.live:
            self.session = self._new_session()
            if not self.session.open().ok:
                self._stopping.wait(0.5)
                return
        if self._past and self._dice.random() < 0.3:
            self._use_stale_epoch()
        grant = self._claim()
        if grant.ok:
            holding = held(grant)
            self.session.keys = {grant.key}
            if self._play(grant, holding):
                self._finish(grant, holding)
            else:
                self.session.do("release", holding)
            self._past = [*self._past[-7:], (self.session, holding)]
        self.session.keys = set()

    def _claim(self) -> Call:
        dice, recent = self._dice, self._market.recent
        kind, roll = dice.choice(CLASSES), dice.random()
        if roll < 0.16:
            # Two roamers often create the same new name at once.
            new = kind if roll < 0.08 else f"{kind}/new-{int(now() / 2)}"
            grant = self.session.activate(new, **({} if new == kind else {"create": True}))
            if grant.ok:
                recent.append(grant.key)
            return grant
        key = (
            dice.choice(recent[-20:]) if recent and roll < 0.45 else f"{kind}/{dice.choice(NAMES)}"
        )
        mode, wait = dice.choices([("fail", 0), ("wait", 2000), ("take", 15_000)], [6, 3, 1])[0]
        return self.session.activate(key, create=dice.random() < 0.6, ifOwned=mode, waitMs=wait)

    def _play(self, grant: Call, holding: Holding) -> bool:
        dice, session = self._dice, self.session
        if dice.random() < 0.15:
            session.activate(grant.key, grant.request)
        for _ in range(dice.randint(0, 3)):
            write = session.save(holding, dice.choice(SIZES))
            if not write.ok:
                session.do("read", holding)
                return False
            self._market.versions[holding.key] = holding.version
            roll = dice.random()
            if roll < 0.15:
                session.write(holding, write.version, write.state)
            elif roll < 0.25:
                session.write(holding, write.version + dice.choice((0, 2)), states.fresh())
            elif roll < 0.6:
                session.do("read", holding)
        return True

    def _finish(self, grant: Call, holding: Holding) -> None:
        session = self.session
        endings = ("release", "delete", "close", "silent", "stubborn")
        ending = self._dice.choices(endings, (82, 11, 3, 2, 2))[0]
        if ending == "close":
            session.close()
            return
        if ending in ("silent", "stubborn"):
            if ending == "silent":
                session.go_silent()
            self._outstay(holding)
            ending = "release"
        session.do(ending, holding)
        if self._dice.random() < 0.15:
            session.do(ending, holding)
        if self._dice.random() < 0.05:
            again = session.activate(grant.key, grant.request)
            if again.ok:
                session.do("release", held(again))

    def _outstay(self, holding: Holding) -> None:
        """Writes on, deaf to `wanted`, `revoked` and its own lease."""
        end = now() + OUTSTAY
        while now() < end and not self._stopping.wait(0.3):
            if not self.session.save(holding).ok:
                return

    def _use_stale_epoch(self) -> None:
        """With the right version, so that only the epoch stands in the way."""
        session, holding = self._dice.choice(self._past)
        op = self._dice.choice(("write", "write", "read", "delete", "release"))
        if op == "write":
            version = self._market.versions.get(holding.key, 0) + 1
            session.write(holding, version, states.fresh())
        else:
            session.do(op, holding)
