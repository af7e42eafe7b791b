"""A roamer that saves round trips: it announces, reserves, mints with a state and leaves in one."""

from . import resident, states
from .record import Call, now
from .roamer import CLASSES, NAMES, SIZES, Roamer
from .session import Holding


class Traveller(Roamer):
    def _claim(self) -> Call:
        dice, session, recent = self._dice, self.session, self._market.recent
        kind, roll = dice.choice(CLASSES), dice.random()
        self._announce_in_vain(kind)
        if roll < 0.1:
            grant = session.mint(kind, states.fresh(dice.choice(SIZES)))
        elif roll < 0.2:
            grant = session.activate(kind, session.reserve(kind).request)
        elif roll < 0.35:
            grant = self._expected(f"{kind}/announced-{int(now() / 2)}", new=True)
        elif roll < 0.7:
            return self._expected(dice.choice(recent[-20:] or [f"{kind}/{NAMES[0]}"]), new=False)
        else:
            return super()._claim()
        if grant.ok:
            recent.append(grant.key)
        return grant

    def _announce_in_vain(self, kind: str) -> None:
        """A resident that hears `wanted` gives up its session, which is then judged an eviction."""
        others = [*NAMES, *map(resident.name, self._clusters)]
        self.session.prefetch(f"{kind}/{self._dice.choice(others)}")

    def _expected(self, key: str, new: bool) -> Call:
        """The activation comes before, during or after the object's move."""
        self.session.prefetch(key, create=new)
        self._stopping.wait(self._dice.choice((0, 0.05, 0.2, 0.8)))
        return self.session.activate(key, create=new and self._dice.random() < 0.6)

    def _finish(self, grant: Call, holding: Holding) -> None:
        dice, session = self._dice, self.session
        if dice.random() < 0.3:
            super()._finish(grant, holding)
            return
        write = session.save(holding, dice.choice(SIZES), release=True)
        if not write.ok:
            session.do("read", holding)
            session.do("release", holding)
            return
        self._market.versions[holding.key] = holding.version
        roll = dice.random()
        if roll < 0.2:
            session.write(holding, write.version, write.state, release=True)
        elif roll < 0.3:
            session.save(holding, release=True)
        elif roll < 0.5:
            session.do("read", holding)
