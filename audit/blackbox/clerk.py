"""A game server that makes atomic writes, sends, posts, consumes and looks."""

import random
import time
from functools import partial

from . import states
from .lab import Lab
from .mail import MailSession, Part
from .record import Letter, Record
from .session import Holding, held

NEVER_MADE = "inventory/never-made"
MOST_CONSUMED = 32


class Clerk:
    """After any failure it lets its objects go, so that their next grants settle the write."""

    def __init__(
        self, lab: Lab, record: Record, cluster: str, dice: random.Random, keys: list[str]
    ) -> None:
        self._renewed = partial(MailSession, lab, record, cluster, "clerk")
        self.session = self._renewed()
        self._dice = dice
        self._keys = keys
        self._posts: list[tuple[Letter, int]] = []

    def step(self) -> None:
        if not self.session.live:
            self.session = self._renewed()
            self.session.open()
            return
        kind = self._dice.choice(self._keys).split("/")[0]
        keys = self._dice.sample([key for key in self._keys if key.startswith(kind)], 3)
        grants = [self.session.activate(key, replaceOwn=True) for key in keys]
        holdings = [held(grant) for grant in grants if grant.ok]
        saved = len(holdings) < 2 or self.session.write_all(list(map(self._part, holdings))).ok
        if saved and holdings:
            receivers = self._dice.choices([*self._keys, NEVER_MADE], k=2)
            self.session.send(self._part(holdings[-1]), tuple(map(_letter, receivers)))
        for holding in holdings:
            self.session.do("release", holding)
        self.session.keys = set()

    def own_nothing(self) -> None:
        """Looks, and posts or repeats one of its latest posts."""
        self.session.look(self._dice.choice(self._keys))
        if not self._posts or self._dice.random() < 0.3:
            self._posts.append((_letter(self._dice.choice(self._keys)), int(time.time() * 1000)))
        self.session.post(*self._dice.choice(self._posts[-5:]))

    def _part(self, holding: Holding) -> Part:
        return Part(holding, self.session.do("inbox", holding).inbox[:MOST_CONSUMED])


def _letter(receiver: str) -> Letter:
    return Letter(states.fresh(8), receiver)
