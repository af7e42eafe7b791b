"""A restored group is one cut across every object, and so has each item once."""

import math
from collections import Counter

from ..record import Call, Record, Restoration
from .tally import Tally, grouped


def judge(record: Record, tally: Tally) -> None:
    for restoration in record.restorations:
        _judge_cut(restoration, record.calls, tally)
        _judge_items(restoration, record, tally)
        before = grouped((call for call in record.calls if call.ok), lambda call: call.key)
        for grant in restoration.grants if restoration.restored else ():
            calls = before[grant.key]
            rose = all(c.epoch < grant.epoch and c.version < grant.version for c in calls)
            tally.check("RESTORED_ONLY_RISES", rose, grant, *calls[-1:])


def _judge_cut(restoration: Restoration, calls: list[Call], tally: Tally) -> None:
    changes = sorted(
        (c for c in calls if c.op in ("write", "delete") and c.possible), key=lambda c: c.start
    )
    sent = [change for change in changes if change.start < restoration.end]
    states = {grant.key: grant.state for grant in restoration.grants}
    last: dict[str, Call] = {}
    for change in sent:
        if states.get(change.key) == change.state or (
            change.op == "delete" and change.key not in states
        ):
            last.setdefault(change.key, change)
    for grant in restoration.grants:
        tally.check("BACKUP_IS_GENUINE", grant.key in last or not grant.state, restoration, grant)
    # An absent object proves nothing of the cut's time: it may not have been created yet.
    newest = max((c for c in last.values() if c.op == "write"), key=lambda c: c.start, default=None)
    cut = max(restoration.start, newest.start if newest else 0)
    for change in (c for c in sent if c.ok and c.end < cut):
        has = change.key in last and _place(last[change.key]) >= _place(change)
        tally.check("BACKUP_IS_ONE_CUT", has, restoration, "lacks", change, "but has", newest)


def _place(change: Call) -> tuple[float, float]:
    return (math.inf, 0) if change.op == "delete" else (change.epoch, change.version)


def _judge_items(restoration: Restoration, record: Record, tally: Tally) -> None:
    states = {grant.state for grant in restoration.grants}
    purses = [purse for purse in record.purses if purse.state in states]
    held = Counter(item for purse in purses for item in purse.held)
    pledged = {item for purse in purses for item in purse.pledged}
    for item in {item for purse in record.purses for item in purse.held}:
        once = held[item] == 1 or (not held[item] and item in pledged)
        tally.check("EACH_ITEM_ONCE", once, restoration, item, "is held", held[item], "times")
