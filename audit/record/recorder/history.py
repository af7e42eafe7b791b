"""The rules for the archive's feed."""

from .objects import Order, Write
from .terms import INF, Json, Tally, when

KINDS = ("gap", "create", "write", "delete", "erase", "import", "restore", "transfer")


def gaps_of(feed: list[Json]) -> list[tuple[str, float, float]]:
    return [
        (
            line["cls"],
            when(line["from"]) if "from" in line else 0,
            when(line["until"]) if "until" in line else INF,
        )
        for line in feed
        if line["kind"] == "gap"
    ]


def judge(feed: list[Json], writes: dict[str, Write], erased: set[str], rule: Tally) -> None:
    gaps = gaps_of(feed)

    def in_gap(kind: str, start: float, end: float) -> bool:
        return any(each == kind and since <= end and start <= until for each, since, until in gaps)

    top: dict[str, str] = {}
    changes: dict[tuple[str, str], tuple[int, str, bool]] = {}
    behind = set()
    for line in feed:
        known = line["kind"] in KINDS
        if unconfirmed := line["kind"] == "unconfirmed":
            known = in_gap(line["cls"], when(line["time"]) - 1, when(line["time"]) + 1)
        rule("H5 known kinds", known, line)
        if line["kind"] == "gap" and "until" not in line:
            behind.add(line["cls"])
        if "k" not in line or unconfirmed:
            continue
        key, order, state = line["k"], line["order"], line["state"]
        if (key, order) not in changes and line["cls"] not in behind:
            rule("H3 in order for its object", order > top.get(key, ""), line, top.get(key))
        change = (line["version"], state, line["deleted"])
        first = changes.setdefault((key, order), change)
        rule("H3 one change for an order", first == change, line, first)
        top[key] = max(order, top.get(key, ""))
        if state:
            write = writes.get(state)
            saved = write and (write.saved or (write.maybe and not write.settled))
            rule("H1 H5 only saved states are fed", saved, line)
    if not any(line["kind"] == "restore" for line in feed):
        last: dict[str, Order] = {}
        for (key, order), (_, state, _) in sorted(changes.items()):
            if write := writes.get(state):
                follows = write.order >= last.get(key, write.order)
                rule("H3 orders follow saves", follows, key, order, state)
                last[key] = write.order
    fed = {line.get("state") for line in feed}
    for write in writes.values() if feed else []:
        if write.saved and write.key not in erased:
            told = write.state in fed or in_gap(write.key[:3], write.sent, write.acked)
            rule("H1 every save is archived, or in a gap", told, write)
