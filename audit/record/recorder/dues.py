"""The rules for due times. A state has the time that its write gave, or else its parent's."""

from collections import defaultdict

from .terms import INF, Json, Tally, err, parent_of, parts, perhaps


def judge(ops: list[Json], slack: float, rule: Tally) -> None:
    writes: dict[str, Json] = {}  # By the state's number.
    asked: defaultdict[str, set[int]] = defaultdict(set)
    for op in (op for op in ops if "k" in op):
        for key, part in parts(op):
            writes[part["state"].split("<")[0]] = part
            if perhaps(op) and "dueAt" in part:
                asked[key].add(part["dueAt"])

    def due(number: str) -> int:
        while (write := writes.get(number)) and "dueAt" not in write:
            number = parent_of(write["state"])
        return int(write["dueAt"]) if write else 0

    offers: defaultdict[tuple[str, int], list[float]] = defaultdict(list)
    for op in (op for op in ops if "q" in op and not err(op)):
        if op["op"] in ("activate", "mint", "look") and "state" in op["r"]:
            wanted = due(op["r"]["state"].split("<")[0])
            rule("a due time is shown until it is changed", op["r"].get("dueAt", 0) == wanted, op)
        for offer in op["r"].get("due", []):
            key, at = f"{op['kind']}/{offer['id']}", offer["dueAt"]
            offers[key, at].append(op["t0"])
            rule("only a due time that was saved is offered", at in asked[key], offer, op["t0"])
            rule("nothing is offered early", at / 1000 <= op["t1"] + slack, offer, op["t1"])
    watches = [op["t0"] for op in ops if op.get("what") == "watch-dues"]
    for op in (op for op in ops if op.get("final") and op["op"] == "activate"):
        since = max((began for began in watches if began < op["t0"]), default=-INF)
        if 0 < (at := op["r"].get("dueAt", 0)) < 1000 * (since - slack):
            offered = any(since <= each < op["t0"] for each in offers[op["k"], at])
            rule("every due object with no owner is offered", offered, op)
