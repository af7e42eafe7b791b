"""Items go from purse to purse by letters and atomic writes, amid faults, and are then counted."""

import base64
import itertools
import random
import time
from collections import Counter
from functools import partial
from typing import ClassVar

from .. import group
from ..api import Answer, Json
from ..crew import Crew, until
from ..faults import ClusterFaults
from ..lab import Lab
from ..record import Record, now
from ..service import HANDOVER, RECOVERY
from ..session import Session
from ..stage import Stage

CLUSTERS = ["use", "can", "deu"]
KIND = "escrow"
PURSES = [f"purse{n}" for n in range(24)]
DEALERS = 3  # In each cluster.
ORDERS = 150


class Market(Stage):
    topology = group.plain({"use": 4, "can": 3, "deu": 3})
    promises: ClassVar = {
        "Letters, posts and atomic writes neither duplicate an item nor lose one": [
            "ITEMS_CHANGE_HANDS",
            "NO_ITEM_TWICE",
            "NO_ITEM_VANISHES",
        ]
    }

    def play(self) -> None:
        self._orders: list[Json] = []
        self._bought: set[str] = set()
        dealers = [
            Dealer(self.lab, self.record, cluster, self.dice(f"{cluster} {n}"))
            for cluster in CLUSTERS
            for n in range(DEALERS)
        ]
        with Crew() as crew:
            for dealer in dealers:
                crew.repeat(dealer.deal, 0.05)
            crew.repeat(partial(self._sell, dealers, self.dice("shop")), 0.1)
            with Crew() as faults:
                lane = ClusterFaults(
                    self.lab, self.record, self.dice("faults"), faults.stopping, "use"
                )
                faults.repeat(lane.step, 0)
                time.sleep(self.seconds / 2)
            self.change(partial(self.operators.retire, "use", "deu"))
            time.sleep(10)
        for dealer in dealers:
            dealer.session.close()
        self.await_handover("from deu")
        made = sum((dealer.made for dealer in dealers), Counter[str]())
        self.record.note(f"{len(self._bought)} items were bought; {dict(made)}")
        self.expect("ITEMS_CHANGE_HANDS", made["atomic writes"] and made["letters"], made)
        self._count()

    def _sell(self, dealers: list["Dealer"], dice: random.Random) -> None:
        """Any order may be repeated at any time, through any cluster."""
        if len(self._orders) < ORDERS:
            item, issued = f"item{len(self._orders)}", int(time.time() * 1000)
            self._orders.append({"to": dice.choice(PURSES), "key": item, "issuedAt": issued})
        order = dice.choice(self._orders)
        body = {"key": order["key"], "issuedAt": order["issuedAt"], "body": _pack([order["key"]])}
        if dice.choice(dealers).call(f"/v1/objects/{KIND}/{order['to']}/letters", body).ok:
            self._bought.add(order["key"])

    def _count(self) -> None:
        """Nobody deals any more, so a letter that is under way can only add to the count."""
        clerk = Dealer(self.lab, self.record, "can", self.dice("clerk"))
        found = Counter[str]()

        def missing() -> str:
            purses = clerk.claim(PURSES)
            found.clear()
            found.update(item for purse in purses for item in purse["items"])
            clerk.release(purses)
            if len(purses) < len(PURSES):
                return "a purse cannot be had"
            return " ".join(sorted(self._bought - set(found)))

        until(missing, now() + RECOVERY + HANDOVER)
        time.sleep(5)
        gone = until(missing, now() + RECOVERY)
        self.expect("NO_ITEM_VANISHES", self._bought and not gone, gone)
        for item, copies in found.items():
            self.expect("NO_ITEM_TWICE", copies == 1, item, "exists", copies, "times")
        clerk.session.close()


class Dealer:
    """A game server that repeats nothing, and lets its purses go after any failure."""

    def __init__(self, lab: Lab, record: Record, cluster: str, dice: random.Random) -> None:
        self.made = Counter[str]()
        self.session = Session(lab, record, cluster, "dealer")
        self._renewed = partial(Session, lab, record, cluster, "dealer")
        self._lab = lab
        self._dice = dice
        self._requests = itertools.count(1)

    def deal(self) -> None:
        purses = self.claim(self._dice.sample(PURSES, self._dice.randint(2, 4)))
        if len(purses) > 1 and self._shuffle(purses):
            self._send_one(self._dice.choice(purses))
        self.release(purses)

    def claim(self, ids: list[str]) -> list[Json]:
        """Those that are granted, each with the items of its state and of its letters."""
        if not self.session.live:
            self.session = self._renewed()
            self.session.open()
        self.session.keys = {f"{KIND}/{name}" for name in ids}
        objects = [{"class": KIND, "id": name, "request": next(self._requests)} for name in ids]
        party = self._own("/v1/activate", objects=objects, create=True, replaceOwn=True)
        purses = []
        for name, result in zip(ids, party.body.get("results", []), strict=False):
            grant = result.get("grant")
            inbox = grant and self._own(f"/v1/objects/{KIND}/{name}/inbox", epoch=grant["epoch"])
            if inbox and inbox.ok:
                letters = inbox.body["inbox"]
                texts = [grant["state"], *(letter["body"] for letter in letters)]
                purses.append(
                    {"id": name, "epoch": grant["epoch"], "version": grant["version"]}
                    | {"consume": [letter["letter"] for letter in letters]}
                    | {"items": [item for text in texts for item in _unpack(text)]}
                )
        return purses

    def release(self, purses: list[Json]) -> None:
        for purse in purses:
            self._own(f"/v1/objects/{KIND}/{purse['id']}/release", epoch=purse["epoch"])
        self.session.keys = set()

    def call(self, path: str, body: Json) -> Answer:
        host = self._lab.any_of(self.session.cluster)
        return self._lab.game_server.call(host.url, "POST", path, body) if host else Answer("DOWN")

    def _shuffle(self, purses: list[Json]) -> bool:
        items = [item for purse in purses for item in purse["items"]]
        for purse in purses:
            purse |= {"items": [], "version": purse["version"] + 1}
        for item in items:
            self._dice.choice(purses)["items"].append(item)
        writes = [
            {key: purse[key] for key in ("id", "epoch", "version", "consume")}
            | {"class": KIND, "state": _pack(purse["items"])}
            for purse in purses
        ]
        saved = self._own("/v1/write", writes=writes).ok
        self.made["atomic writes"] += saved
        return saved

    def _send_one(self, purse: Json) -> None:
        if purse["items"]:
            given, *kept = purse["items"]
            letter = {"class": KIND, "id": self._dice.choice(PURSES), "body": _pack([given])}
            write = {"epoch": purse["epoch"], "version": purse["version"] + 1, "state": _pack(kept)}
            path = f"/v1/objects/{KIND}/{purse['id']}/write"
            self.made["letters"] += self._own(path, **write, send=[letter]).ok

    def _own(self, path: str, **keys: object) -> Answer:
        return self.call(path, {"session": self.session.id, **keys})


def _pack(items: list[str]) -> str:
    return base64.b64encode(" ".join(items).encode()).decode()


def _unpack(text: str) -> list[str]:
    return base64.b64decode(text).decode().split()
