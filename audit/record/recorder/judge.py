"""Judges a record. Each rule's name says what it demands."""

import base64
import json
from collections import Counter
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from . import dues, history
from .backups import world
from .objects import Erasures, World, Write
from .owners import Owners
from .terms import INF, Json, Tally, err, key_of, perhaps, tag


@dataclass
class Record:
    ops: list[Json]
    feed: list[Json]
    slack: float  # How wrong the hosts' wall clocks may be.

    def named(self, *names: str) -> list[Json]:
        return [op for op in self.ops if op["op"] in names]

    def unjudged(self) -> str | None:
        """Why the absence of breaches would prove nothing."""
        events = Counter(op["what"] for op in self.named("event"))
        if events["harness-failed"]:
            return "the load failed"
        fed = self.feed or any("unarchived" in op.get("faults", []) for op in self.ops)
        if events["swept"] <= len(self.named("again")) or not fed:
            return "the run did not end"
        if not self.named("again") and any("restore" in op.get("faults", []) for op in self.ops):
            return "there was no backup to restore"
        return None


def read(out: Path) -> Record:
    lines = (out / "record.jsonl").read_text().splitlines(keepends=True)
    ops = [json.loads(line) for line in lines if line.endswith("\n")]
    losses = [op["t0"] for op in ops if op["op"] == "disaster" and op["f"] != "rebuild"]
    for op in ops:
        # After a write-off, LOST may be said of a protected object only where NOT_FOUND is true.
        if "k" in op and op["t1"] > min(losses, default=INF):
            if err(op) == "LOST":
                op["r"].update(error="NOT_FOUND", lost=True)
            for letter in op["r"].get("inbox", []):
                if letter.get("returned") == "LOST":
                    letter["returned"] = "NOT_FOUND"
        if op["op"] in ("restore", "backup", "moment") and not op.get("rc"):
            op["w"] = world(out / op["dir"])
    feed = []
    for file in sorted(out.glob("feed-*.jsonl")):
        for text in file.read_text().splitlines():
            line = json.loads(text) if text.startswith("{") else {"kind": "noise", "text": text}
            line["cls"] = file.stem.removeprefix("feed-")
            if "id" in line:
                line |= {"k": key_of(line), "state": tag(base64.b64decode(line.get("state", "")))}
                line.pop("envelope", None)
            feed.append(line)
    return Record(ops, feed, 21 if (out / "skew.so").exists() else 0.1)


def judge(record: Record) -> Tally:
    rule = Tally()
    calls = sorted((op for op in record.ops if "k" in op), key=lambda op: op["t1"])
    opened = {}
    for op in record.named("open"):
        if not err(op):
            rule("O16 O27 a session's id is given once", op["r"]["session"] not in opened, op)
            opened[op["r"]["session"]] = op
    erasures = _erasures(record, calls, rule)
    _placement(record, rule)
    writes: dict[str, Write] = {}
    unconfirmed = {line["state"] for line in record.feed if line["kind"] == "unconfirmed"}
    for each in _worlds(record, calls, opened, erasures):
        # An update may be repeated after a restore, where it is refused.
        saved = {state: write for state, write in writes.items() if write.saved}
        writes |= each.judge(rule, record.slack, unconfirmed) | saved
    Owners(record.ops, calls, opened, rule).judge()
    history.judge(record.feed, writes, {k for op in erasures.by_operator for k in op["ks"]}, rule)
    dues.judge(record.ops, record.slack, rule)
    _configuration(record, calls, rule)
    for imported in record.named("ballast"):
        for op in (op for op in record.named("backup") if "w" in op):
            whole = op["w"]["ballast"] == imported["count"]
            rule("R11 C15 idle objects stay as imported", whole, op["dir"], op["w"]["ballast"])
    for op in record.named("event"):
        rule("F4 no host dies by itself", op["what"] != "DIED", op)
        rule("no host logs a bug of its own", op["what"] != "BUG", op)
        stuck = op["what"] == "STUCK" or (op["what"] == "swept" and op["left"])
        rule("C15 V5 T20 F3 every runbook, handover and transfer ends", not stuck, op)
    return rule


def _erasures(record: Record, calls: list[Json], rule: Tally) -> Erasures:
    erasures, wiped = Erasures(record.named("erasing"), {}, {}), set()
    for op in record.named("erasing", "erase", "delete"):
        by_game = op["op"] == "delete" and op["q"].get("erase")
        if op["op"] == "erasing" or (by_game and perhaps(op)):
            for key in op.get("ks") or [op["k"]]:
                erasures.tried.setdefault(key, op["t0"])
        if by_game and not err(op):
            erasures.sure.setdefault(op["k"], op["t1"])
        if op["op"] == "erase" and not op["rc"]:
            wiped.update(op["ks"])
            for key in op["ks"]:
                erasures.sure.setdefault(key, op["t1"])
            if op["left"] is not None and op["before"]:
                rule("E1 E2 no host's files have an erased state", not op["left"], op)
    for op in calls:
        asks = op["op"] in ("activate", "look", "show", "post")
        if asks and op["t0"] > erasures.sure.get(op["k"], INF):
            rule("E1 E3 E6 an erased object stays gone, also after a restore", err(op), op)
    for line in record.feed:
        if line.get("k") in wiped:
            rule("E1 the archive has no erased state", not line["state"], line)
    return erasures


def _placement(record: Record, rule: Tally) -> None:
    for op in record.named("placed"):
        copies = Counter(host.split("/")[0] for host in op["hosts"])
        at_home = copies.pop(op["home"], 0)
        rule("B1 D1 a save is in the files of every replica", at_home >= op["replicas"], op)
        spread = len(set(op["racks"])) >= op["replicas"]
        rule("B9 P1 those files are in as many racks", spread, op)
        if op["key"][:3] == "esc":
            enough = max(copies.values(), default=0) >= min(2, op["replicas"])
            rule("D2 a protected save is in a standby's files", enough, op)
    for op in record.named("show"):
        if hosts := [replica["host"] for replica in op["r"].get("placement") or []]:
            rule("P1 replicas on different hosts", len(hosts) == len(set(hosts)), op)


def _worlds(
    record: Record, calls: list[Json], opened: dict[str, Json], erasures: Erasures
) -> list[World]:
    """A restore begins a new world, and a session belongs to one. A run has one restore at most."""
    labels = {session: op["q"]["label"] for session, op in opened.items()}
    backups = [op for op in record.named("backup", "moment") if "w" in op]
    if not record.named("restore"):
        return [World(calls, backups, erasures, labels)]
    (restore,) = record.named("restore")
    began, ended = restore["t0"], restore["t1"]
    served = [began, *(op["t1"] for op in calls if began < op["t1"] < ended and not err(op)), ended]
    # The group was closed in the longest silence.
    _, closed = max((end - start, (start + end) / 2) for start, end in pairwise(served))
    restore["mid"] = closed

    def before(op: Json) -> bool:
        if "s" in op:
            return bool(opened[op["s"]]["t1"] < closed)
        return bool(op["t0" if op["op"] in ("post", "update") else "t1"] < closed)

    def after(op: Json) -> bool:
        if "s" in op:
            return not before(op)
        return bool(op["t1"] > closed if op["op"] in ("post", "update") else op["t0"] > ended)

    earlier = [op for op in backups if op["t1"] < began]
    later = [op for op in backups if op["t0"] > ended]
    again = record.named("again")[0]["t0"]
    return [
        World(list(filter(before, calls)), earlier, erasures, labels, horizon=again),
        World(list(filter(after, calls)), later, erasures, labels, restore=restore),
    ]


def _configuration(record: Record, calls: list[Json], rule: Tally) -> None:
    answers = [op for op in record.named("config", "change") if not err(op)]
    shown = [(op, op["r"].get("configuration", op["r"])) for op in answers]
    accepted = [(op["t1"], each["version"]) for op, each in shown if op["op"] == "change"]
    last: dict[tuple[str, str], int] = {}
    lists: dict[int, set[str]] = {}
    for op, each in shown:
        version, host, joined = each["version"], (op["c"], op["h"]), set(each["clusters"])
        if op["op"] == "config":
            rule("B4 C1 no host reverts", version >= last.get(host, 0), op)
            last[host] = version
        if op.get("activeAfter"):
            near = all(version >= newer - 1 for at, newer in accepted if at < op["activeAfter"])
            rule("B4 C2 no active host is two versions behind", near, op)
        rule("C1 one list for a version", lists.setdefault(version, joined) == joined, op)
    for version, joined in lists.items():
        if (newer := lists.get(version + 1)) is not None:
            rule("B7 C3 only adds or only removes", joined <= newer or joined >= newer, version)
    settled = [op for op in answers if op["op"] == "config" and op["r"]["settled"]]
    for cluster in {op["c"] for op in calls}:
        adds = [
            op
            for op in record.named("change")
            if op["verb"] == "add" and op["q"]["clusters"] == [cluster] and perhaps(op)
        ]
        retired: dict[int, tuple[float, float]] = {}
        for op in settled:
            if cluster not in op["r"]["clusters"]:
                version = op["r"]["version"]
                later = [
                    add["t0"]
                    for add in adds
                    if add["r"].get("version", INF) > version and add["t1"] > op["t0"] - 60
                ]
                retired.setdefault(version, (op["t1"], min(later, default=INF)))
        for op in calls:
            new_claim = op["c"] == cluster and op.get("first")
            if new_claim and any(a < op["t0"] and op["t1"] < b for a, b in retired.values()):
                rule("B8 C5 C13 a retired cluster grants nothing", err(op), op)
