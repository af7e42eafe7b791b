"""Hosts' wall clocks step while objects move, and each cluster's archiver lags in turn."""

import signal
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from itertools import pairwise
from typing import ClassVar

from .. import group, states, steps, stock
from ..archiver import Archive
from ..clocks import Clocks
from ..judge.tally import grouped
from ..record import Feed, Letter, Record, now
from ..service import RECOVERY
from ..stage import Stage

CLUSTERS = ("use", "usc", "can")
KINDS = ("inventory", "escrow")
# Seconds that the sender's clock is wrong by, before and at its last saves.
STEPS = ((0, 0), (0, -10), (20, -20), (3600, 0), (0, 3600), (0, -3600))
LAG = 5  # Seconds, well short of the 30 after which a reader is told of a gap.


class WrongClocks(Stage):
    topology = group.plain(dict.fromkeys(CLUSTERS, 3)) | {"shards": 4}
    for kind in KINDS:
        topology["classes"][kind]["history"] = True
    promises: ClassVar = {
        "The feed goes by no clock": ["EVERY_SAVE_IS_FED", "FED_AS_SAVED"],
        "A moment is refused if clocks differed": ["MOMENT_IS_BUILT", "SKEW_IS_REFUSED"],
        "A wrong clock loses no post": ["POST_MAY_BE_REPEATED"],
    }

    def play(self) -> None:
        self._clocks, archive = Clocks(self.lab), Archive(self.lab)
        self.service.full_service(now())
        with ExitStack() as running:
            archivers = {c: running.enter_context(archive.filling(c)) for c in CLUSTERS[::-1]}
            feeds = [running.enter_context(archive.following(kind)) for kind in KINDS]
            self._moment(archive)
            self._post()
            for n, (before, at) in enumerate(STEPS):
                sender, receiver = self.dice(f"move {n}").sample(CLUSTERS, 2)
                self.record.note(f"from {sender} to {receiver}, wrong by {before} and {at} s")
                self._clocks.set(self.lab.of(sender), before)
                keys = stock.lay(self, sender, [*stock.names(f"step{n}", 8), *KINDS])
                time.sleep(2)
                archivers[sender].send_signal(signal.SIGSTOP)
                self._clocks.set(self.lab.of(sender), at)
                stock.lay(self, sender, keys)
                stock.lay(self, receiver, keys)
                time.sleep(LAG)
                archivers[sender].send_signal(signal.SIGCONT)
                time.sleep(2)
                self._clocks.set(self.lab.of(sender), 0)
            for feed in feeds:
                unfed = partial(self._unfed, feed)
                self.service.demand("EVERY_SAVE_IS_FED", "saves of", unfed, now() + RECOVERY)
                self._judge_order(feed())

    def _unfed(self, printed: Callable[[], Feed]) -> str:
        feed = printed()
        fed = {change.line.state for change in feed.changes}
        saves = (c for c in self.record.calls if c.op == "write" and c.ok)
        return " ".join(c.key for c in saves if c.key.startswith(feed.kind) and c.state not in fed)

    def _judge_order(self, feed: Feed) -> None:
        """No gap is an excuse, since no archiver was long behind."""
        self.record.note(f"{feed.kind} has the gaps {feed.gaps}")
        for changes in grouped(dict.fromkeys(feed.changes), lambda c: c.line.key).values():
            for one, after in pairwise(changes):
                self.expect("FED_AS_SAVED", one.order < after.order, one, after)

    def _moment(self, archive: Archive) -> None:
        """Ann pays in one cluster, and only then is Bob paid in another, whose clock is behind."""
        for wrong_by in (0, -2):
            self._clocks.set(self.lab.of(CLUSTERS[1]), wrong_by)
            time.sleep(4)
            moment = now()
            time.sleep(0.5)
            stock.lay(self, CLUSTERS[0], ["inventory/ann"])
            stock.lay(self, CLUSTERS[1], ["inventory/bob"])
            end = now() + RECOVERY
            folder = self.lab.folder.with_name(f"moment{wrong_by}")
            while "may be missing" in (said := archive.build(moment, folder)) and now() < end:
                time.sleep(1)
            if wrong_by:
                self.expect("SKEW_IS_REFUSED", "--by-clock" in said, "it said:", said)
            else:
                self.expect("MOMENT_IS_BUILT", not said, said)
        self._clocks.set(self.lab.hosts, 0)

    def _post(self) -> None:
        shop = steps.opened(self, CLUSTERS[0], record=Record())
        letter, issued = Letter(states.fresh(), "inventory/ann"), int(time.time() * 1000)
        self._clocks.set(self.lab.of(CLUSTERS[0]), -600)
        early = shop.post(letter, issued)
        self.expect("POST_MAY_BE_REPEATED", early.possible, early)
        self._clocks.set(self.lab.hosts, 0)
        self.expect("POST_MAY_BE_REPEATED", (again := shop.post(letter, issued)).ok, again)
        shop.close()
