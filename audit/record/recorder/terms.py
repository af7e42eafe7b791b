"""What the load and the judge share.

A line of the record has `op`, and `t0` and `t1` for when it was sent and answered. A call also has
its cluster `c`, host `h`, session `s`, key `k` (CLASS/ID), question `q` and reply `r`. A state is
recorded as `NUMBER<PARENT:CRC`, so it names itself and the state that it replaces.
"""

import base64
import datetime
import struct
import zlib
from collections import Counter, defaultdict
from typing import Any

Json = dict[str, Any]
INF = float("inf")
UPDATER = "updater"  # The writer that updates name. They have no session.


class Tally:
    """How often each rule was tried, and its breaches."""

    def __init__(self) -> None:
        self.tried: Counter[str] = Counter()
        self.broken: defaultdict[str, list[object]] = defaultdict(list)

    def __call__(self, rule: str, holds: object, *proof: object) -> None:
        self.tried[rule] += 1
        if not holds:
            self.broken[rule].append(proof)


def tag(state: bytes) -> str:
    head = state[:24].split(b"|")[0].decode("latin1")
    return f"{head}:{zlib.crc32(state):x}" if state else ""


def parent_of(state: str) -> str:
    return state.split("<")[1].split(":")[0]


def key_of(named: Json) -> str:
    return f"{named['class']}/{named['id']}"


def err(op: Json) -> Any:
    return op["r"].get("error")


def perhaps(op: Json) -> bool:
    """Whether the call may have had its effect."""
    return err(op) in (None, "UNKNOWN")


def when(text: str) -> float:
    return datetime.datetime.fromisoformat(text).timestamp()


def parts(op: Json) -> list[tuple[str, Json]]:
    """The states that a call sends, by key."""
    if op["op"] == "atomic":
        return [(key_of(part), part) for part in op["q"]["writes"]]
    return (
        [(op["k"], op["q"])]
        if op["op"] in ("write", "mint", "update") and "state" in op["q"]
        else []
    )


def epoch(op: Json) -> int:
    asked = op.get("q", {})
    first = asked.get("writes", [{}])[0]
    return int(op.get("r", {}).get("epoch") or asked.get("epoch") or first.get("epoch") or 0)


def lets_go(op: Json) -> bool:
    return op["op"] in ("release", "delete") or bool(op["q"].get("release"))


def in_tag(text: str) -> tuple[int, int]:
    """The epoch and version that a look or an update names."""
    _, under, version = struct.unpack(">3q", base64.urlsafe_b64decode(text))
    return under, version
