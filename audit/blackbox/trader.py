"""Passes items among objects of its own, directly or through an escrow, from any cluster."""

import random
import threading
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from . import states
from .crew import together
from .lab import Lab
from .record import Call, Purse, Record
from .session import Session, held

KINDS = ("inventory", "inventory", "escrow", "mail")


class Trader:
    def __init__(
        self, lab: Lab, record: Record, name: str, dice: random.Random, stopping: threading.Event
    ) -> None:
        self._lab = lab
        self._record = record
        self._name = name
        self._dice = dice
        self._stopping = stopping
        self._sessions: dict[str, Session] = {}
        self._cluster = dice.choice(lab.clusters)
        self._purses = {"": Purse("")}
        self._places = {f"{name} item {n}": f"{kind}/{name}-{n}" for n, kind in enumerate(KINDS)}
        self._keys = list(self._places.values())

    def stock_up(self) -> None:
        for item, key in self._places.items():
            self._edit(key, partial(_receive, item))

    def step(self) -> None:
        item = self._dice.choice(list(self._places))
        source = self._places[item]
        target = self._dice.choice([key for key in self._keys if key != source])
        if self._dice.random() < 0.3:
            escrow = self._claim("escrow")
            if not escrow:
                return
            self._session().do("release", held(escrow))
            self._pass(item, source, escrow.key)
            self._pass(item, escrow.key, target)
            if emptied := self._claim(escrow.key):
                self._session().do("delete", held(emptied))
        else:
            self._pass(item, source, target)
        self._places[item] = target

    def close(self) -> None:
        together(Session.close, self._sessions.values())

    def _pass(self, item: str, source: str, target: str) -> None:
        self._edit(source, partial(_pledge, item))
        self._edit(target, partial(_receive, item))
        self._edit(source, lambda purse: replace(purse, pledged=()))

    def _edit(self, key: str, edit: Callable[[Purse], Purse]) -> None:
        """Until it is acknowledged. Once stopping, it does nothing, as if the trader had died."""
        while grant := self._claim(key):
            purse = replace(edit(self._purses[grant.state]), state=states.fresh())
            self._purses[purse.state] = purse
            self._record.purses.append(purse)
            if self._session().write(held(grant), grant.version + 1, purse.state, release=True).ok:
                return
            self._session().close()

    def _claim(self, key: str) -> Call | None:
        while not self._stopping.is_set():
            if self._dice.random() < 0.1:
                self._cluster = self._dice.choice(self._lab.clusters)
            session = self._session()
            if session.live:
                create = {"create": True, "replaceOwn": True} if key in self._keys else {}
                grant = session.activate(key, 0, **create)
                if grant.ok:
                    return grant
                session.close()
            self._cluster = self._dice.choice(self._lab.clusters)
            self._stopping.wait(0.2)
        return None

    def _session(self) -> Session:
        session = self._sessions.get(self._cluster)
        if not session or not session.live:
            session = Session(self._lab, self._record, self._cluster, self._name)
            session.open()
            self._sessions[self._cluster] = session
        return session


def _pledge(item: str, purse: Purse) -> Purse:
    return replace(purse, held=tuple(sorted({*purse.held} - {item})), pledged=(item,))


def _receive(item: str, purse: Purse) -> Purse:
    return replace(purse, held=tuple(sorted({*purse.held, item})))
