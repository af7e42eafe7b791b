"""A game server that stays at home, with objects that nobody else asks for."""

import itertools
import time

from . import disks
from .lab import Lab
from .record import Record, now
from .session import Holding, Session, held


def name(cluster: str) -> str:
    return f"resident-{cluster}"


class Resident:
    """Keeps one object of each `survive` kind and saves it often; takes a third and lets it go."""

    def __init__(self, lab: Lab, record: Record, cluster: str, searches: bool) -> None:
        self._searches = searches
        self._lab = lab
        self._record = record
        self._cluster = cluster
        self._kept: dict[str, Holding] = {}
        self._rounds = itertools.count()
        self.session = Session(lab, record, cluster, name(cluster))
        self.settled_at = 0.0  # When the last round without a failure began.

    def step(self) -> None:
        start = now()
        if not self.session.live:
            self._kept = {}
            self.session = Session(self._lab, self._record, self._cluster, name(self._cluster))
            if not self.session.open().ok:
                time.sleep(0.5)
                return
        search = self._searches and next(self._rounds) % 4 == 0
        done = [self._keep(f"{kind}/{name(self._cluster)}", search) for kind in disks.STANDBYS]
        if self._visit() and all(done):
            self.settled_at = start
        if self.session.wanted:
            self.session.close()

    def _keep(self, key: str, search: bool) -> bool:
        if key not in self._kept:
            grant = self.session.activate(key, create=True)
            if not grant.ok:
                return False
            self._kept[key] = held(grant)
        holding = self._kept[key]
        unfit = disks.unfit(self._lab) if search else set()
        began = now()
        write = self.session.save(holding)
        if write.ok and search:
            found = disks.search(self._lab, self._cluster, write, began, unfit)
            self._record.searches.append(found)
        elif write.outcome == "STALE_EPOCH":
            self.session.close()
        elif not write.ok:
            read = self.session.do("read", holding)
            if read.ok:
                holding.version = read.version
        return write.ok

    def _visit(self) -> bool:
        grant = self.session.activate(f"inventory/visited-{self._cluster}", create=True)
        if grant.outcome == "OWNED" and grant.owner == self.session.label:
            self._release_stray(grant.key)
        if not grant.ok:
            return False
        holding = held(grant)
        saved = self.session.save(holding).ok
        return self.session.do("release", holding).ok and saved

    def _release_stray(self, key: str) -> None:
        """Lets go of a grant whose answer was lost, without giving up the session."""
        host = self._lab.any_of(self._cluster)
        shown = self._lab.get(host, f"/v1/objects/{key}") if host else None
        if shown and shown.ok:
            self.session.do("release", Holding(key, int(shown.body["epoch"]), 0))
