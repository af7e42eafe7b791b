"""Reads a backup's files, with none of Tenure's code."""

import base64
import json
from collections import defaultdict
from pathlib import Path
from typing import Any

from . import ballast
from .terms import Json, tag

Fields = defaultdict[int, list[Any]]
INBOX, BOOKED, OUTBOX, PREPARED, DECIDED = range(1, 6)  # The fields of an envelope.


def proto(data: bytes) -> Fields:
    fields: Fields = defaultdict(list)
    at = 0

    def number() -> int:
        nonlocal at
        value = shift = 0
        while True:
            byte = data[at]
            at += 1
            value |= (byte & 127) << shift
            shift += 7
            if byte < 128:
                return value

    while at < len(data):
        head = number()
        if head & 7 == 0:
            fields[head >> 3].append(number())
        else:
            size = 8 if head & 7 == 1 else number()
            fields[head >> 3].append(data[at : at + size])
            at += size
    return fields


def _key(reference: bytes) -> str:
    fields = proto(reference)
    return f"{fields[1][0].decode()}/{fields[2][0].decode()}"


def world(folder: Path) -> Json:
    """A backup's states and letters, as they will be once its open transfers are finished."""
    states: dict[str, str] = {}
    envelopes: dict[str, Fields] = {}
    twice = []
    idle: set[str] = set()
    for file in folder.glob("*,*.jsonl"):
        for line in map(json.loads, file.read_text().splitlines()):
            key = file.name.split(",")[0] + "/" + line["id"]
            if key in states or key in idle:
                twice.append(key)
            if ballast.intact(line):
                idle.add(key)
                continue
            states[key] = tag(base64.b64decode(line.get("state", "")))
            envelopes[key] = proto(base64.b64decode(line.get("envelope", "")))

    def has(reference: bytes, field: int, name: list[Any]) -> bool:
        other = envelopes.get(_key(reference))
        return other is not None and any(proto(each)[1] == name for each in other[field])

    letters = []
    ends: defaultdict[str, list[str]] = defaultdict(list)
    for key, envelope in envelopes.items():
        eaten = b""
        for part in map(proto, envelope[PREPARED]):
            if has(part[2][0], DECIDED, part[1]):
                states[key], eaten = tag(part[3][0]), b"".join(part[4])
        for letter in map(proto, envelope[INBOX]):
            ends[letter[3][0].decode()].append(key)
            if letter[1][0] not in eaten:
                letters.append(letter[3][0].decode())
        for letter in map(proto, envelope[OUTBOX]):
            ends[letter[3][0].decode()] += [key, *(_key(to) for to in letter[2] if to)]
            if not letter[5] or has(letter[2][0], BOOKED, letter[5]):
                letters.append(letter[3][0].decode())
    under_way = (BOOKED, OUTBOX, PREPARED, DECIDED)
    busy = [key for key, each in envelopes.items() if any(each[field] for field in under_way)]
    transfers = {"letters": letters, "ends": ends, "busy": busy}
    return {"states": states, "twice": twice, "ballast": len(idle), **transfers}
