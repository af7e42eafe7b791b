#!/usr/bin/env python3
"""Checks that waiters are served in order, on real hosts, while their object moves between them.

Exits 1 if any line was served out of order.
"""

import argparse
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from blackbox.lab import ROOT, Lab, LabError
from blackbox.record import Record
from blackbox.session import Holding, Session

CLUSTERS = ["use", "deu", "jpn"]
CLASSES = {"inventory": {"survive": "rack"}, "escrow": {"survive": "cluster"}}
TOPOLOGY = {
    "clusters": {name: {"hosts": 3, "racks": 3} for name in CLUSTERS},
    "joined": CLUSTERS,
    "rtt": "azure",
    "shards": 8,
    "heap": "256MiB",
    "classes": CLASSES,
}
HOME = "use"
WAITERS = ["use", "deu", "use", "deu", "deu"]
LINES_OF_A_CLASS = 60
LINES_AT_ONCE = 24
GAP_SECONDS = 0.8  # Several round trips, so the order of arrival is beyond doubt.
HOLD_SECONDS = 0.3


def opened(lab: Lab, record: Record, cluster: str) -> Session:
    session = Session(lab, record, cluster, "waiter")
    if not session.open().ok:
        raise LabError(f"no session in {cluster}")
    return session


def claim(session: Session, key: str) -> Holding:
    grant = session.activate(key, create=True, ifOwned="wait", waitMs=60_000)
    if not grant.ok:
        raise LabError(f"{key} was not granted: {grant}")
    return Holding(key, grant.epoch, grant.version)


def take_turn(session: Session, key: str) -> int:
    holding = claim(session, key)
    time.sleep(HOLD_SECONDS)
    session.do("release", holding)
    return holding.epoch


def serve_line(owner: Session, waiters: list[Session], key: str) -> tuple[int, ...]:
    """The waiters' places, in the order of their grants."""
    holding = claim(owner, key)
    with ThreadPoolExecutor(len(waiters)) as pool:
        turns = []
        for waiter in waiters:
            turns.append(pool.submit(take_turn, waiter, key))
            time.sleep(GAP_SECONDS)
        owner.do("release", holding)
    return tuple(sorted(range(len(turns)), key=lambda place: turns[place].result()))


def serve_lines(lab: Lab, clusters: list[str]) -> Counter[tuple[int, ...]]:
    record = Record()
    owner, *waiters = (opened(lab, record, cluster) for cluster in [HOME, *clusters])
    for waiter in waiters * 2:
        for kind in CLASSES:
            take_turn(waiter, f"{kind}/warm")
    keys = [f"{kind}/o{number}" for number in range(LINES_OF_A_CLASS) for kind in CLASSES]
    with ThreadPoolExecutor(LINES_AT_ONCE) as pool:
        return Counter(pool.map(partial(serve_line, owner, waiters), keys))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true", help="all wait in one cluster")
    parser.add_argument("--release", type=Path, default=ROOT, help="whose hosts to run")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        lab = Lab(Path(folder) / "lab", tls=False, release=options.release)
        try:
            lab.up(TOPOLOGY)
            orders = serve_lines(lab, [HOME] * len(WAITERS) if options.control else WAITERS)
        except LabError as failure:
            print(f"not judged: {failure}")
            return 2
        finally:
            lab.down()
    wrong = {order: count for order, count in orders.items() if list(order) != sorted(order)}
    print(f"BROKEN: {wrong}" if wrong else "kept", f"in {orders.total()} lines")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
