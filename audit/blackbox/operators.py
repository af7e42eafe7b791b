"""Operators: they watch every host's configuration, and race each other to change it."""

import itertools
import random
from datetime import datetime

from . import group
from .api import Answer, Json
from .lab import Host, Lab
from .record import UNCHANGED, UNREACHED, Change, Configuration, Record, Sighting, now


def parse(body: Json) -> Configuration:
    timestamp = datetime.fromisoformat(body["timestamp"]).timestamp()
    clusters = tuple(sorted(body["clusters"]))
    return Configuration(body["version"], clusters, body["comment"], timestamp)


class Operators:
    def __init__(self, lab: Lab, record: Record) -> None:
        self._lab = lab
        self._record = record
        self._serial = itertools.count(1)
        self.latest = parse(lab.get(lab.hosts[0], "/v1/config").body)

    def watch(self, host: Host) -> None:
        if host.killed:
            return
        start = now()
        active = self._lab.get(host, "/health").ok
        answer = self._lab.get(host, "/v1/config")
        if answer.ok:
            none = Configuration(0, (), "", 0)
            seen = parse(answer.body) if answer.body["version"] else none
            self._record.sightings.append(Sighting(str(host), start, now(), active, seen))
            self._learn(seen)

    def add(self, at: str, cluster: str, *, force: bool = False) -> Answer:
        body = {"clusters": [cluster]} | ({"force": True} if force else {})
        return self._change(at, f"add {cluster}", "/v1/config/add", body)

    def retire(self, at: str, cluster: str, heir: str = "", *, force: bool = False) -> Answer:
        body = {"clusters": [cluster], "strand": True} | ({"heir": heir} if heir else {})
        body |= {"force": True} if force else {}
        return self._change(at, f"retire {cluster}", "/v1/config/retire", body)

    def abandon(self, at: str, cluster: str) -> Answer:
        return self._change(at, f"abandon {cluster}", "/v1/config/abandon", {"cluster": cluster})

    def give_up(self, cluster: str) -> Answer:
        body = {"cluster": cluster}
        return self._change(cluster, f"give up shards of {cluster}", "/v1/config/give-up", body)

    def change_classes(self, at: str, classes: Json) -> Answer:
        """Forced, since it may lower `replicas`."""
        return self._change(at, "classes", "/v1/classes", {"classes": classes, "force": True})

    def meddle(self, dice: random.Random, classes_too: bool = True) -> None:
        """Tries one change, at any cluster, and leaves at least two joined."""
        seen = self.latest
        joined = list(seen.clusters)
        spare = [cluster for cluster in self._lab.clusters if cluster not in joined]
        at, roll = dice.choice(self._lab.clusters), dice.random()
        if classes_too and roll < 0.25:
            survives = "cluster" if seen.version > 9 else "rack"
            classes = group.classes(dice.choice((2, 3)), survives, dice.choice(("h1", "h2")))
            self.change_classes(at, classes)
            return
        stay = dice.sample(joined, len(joined) - 1)
        if spare and roll < 0.35:
            kind, clusters = "mixed", [*stay, dice.choice(spare)]
        elif spare and (roll < 0.8 or len(joined) == 2):
            kind, clusters = "add", [*joined, dice.choice(spare)]
        else:
            kind, clusters = "retire", stay
        body = {"clusters": clusters, "strand": kind == "retire", "after": seen.version}
        self._change(at, f"{kind} to {','.join(sorted(clusters))}", "/v1/config", body)

    def _change(self, at: str, kind: str, path: str, body: Json) -> Answer:
        host = self._lab.any_of(at)
        if not host:
            return Answer(UNREACHED)
        comment = f"change {next(self._serial)}"
        body = {"after": self.latest.version, "comment": comment, **body}
        answer = self._lab.operator.call(host.url, "POST", path, body, timeout=15)
        version = 0
        if answer.ok:
            accepted = parse(answer.body.get("configuration", answer.body))
            version = accepted.version
            self._record.history.append(accepted)
            self._learn(accepted)
        outcome = UNCHANGED if answer.ok and answer.body.get("unchanged") else answer.outcome
        self._record.changes.append(Change(kind, comment, body["after"], outcome, version))
        self._record.note(f"{comment} at {host}, {kind}: {outcome} {version or ''}")
        return answer

    def _learn(self, seen: Configuration) -> None:
        if seen.version > self.latest.version:
            self.latest = seen
