"""States that are unique, and that can be checked to the last byte from their short names."""

import base64
import hashlib
import itertools
import re
from collections.abc import Iterator

ALIKE = 6001  # States of this size differ so little that they travel as patches.

_COMMON = hashlib.shake_128().digest(ALIKE)
_serial = itertools.count(1)


def fresh(size: int = 64) -> str:
    return f"state-{next(_serial)}-{size}"


def content(name: str) -> bytes:
    size = int(name.rsplit("-", 1)[1])
    own = hashlib.shake_128(name.encode()).digest(size)
    if size == ALIKE:
        at = int.from_bytes(own[:4]) % size
        own = _COMMON[:at] + own[:20] + _COMMON[at + own[4] % 3 * 10 :]
    return name.encode() + b":" + own


def within(data: bytes) -> Iterator[str]:
    """The states that are in it whole."""
    for found in re.finditer(rb"(state-\d+-\d{1,7}):", data):
        if data.startswith(content(name := found[1].decode()), found.start()):
            yield name


def encode(name: str) -> str:
    return base64.b64encode(content(name)).decode()


def decode(text: str) -> str:
    data = base64.b64decode(text)
    if not data:
        return ""
    name = data.split(b":")[0].decode(errors="replace")
    size = name.rpartition("-")[2]
    whole = size.isdecimal() and int(size) < len(data) and content(name) == data
    return name if whole else f"garbled {data[:40]!r}"
