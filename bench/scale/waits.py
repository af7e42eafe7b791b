"""Shrinks a driver's saved waits to under half, so that fifty drivers' can be fetched at once.

The totals stay exact. In each second's finer histograms, a wait is rounded up by at most 2.4%.
"""

import json
import lzma
from collections.abc import Callable
from typing import Any

from scale.histograms import Histogram

# How many buckets become one, by a histogram's significant digits.
JOINED = {1: 1, 2: 4}


def pack(saved: bytes) -> bytes:
    return lzma.compress(_convert(saved, str, _listed))


def unpack(packed: bytes) -> bytes:
    return _convert(lzma.decompress(packed), list, _encoded)


def _convert(text: bytes, form: type, change: Callable[[Any], Any]) -> bytes:
    saved = json.loads(text)
    for tally in saved["clusters"].values():
        for second in tally["seconds"].values():
            second |= {key: change(each) for key, each in second.items() if isinstance(each, form)}
    return json.dumps(saved, separators=(",", ":")).encode()


def _listed(text: str) -> list[int]:
    """The digits, the first place, and the count at each place from there."""
    digits, counts = Histogram.decode(text)
    joined = JOINED[digits]
    first, last = min(counts, default=0) // joined, max(counts, default=0) // joined
    listed = [0] * (last - first + 1)
    for bucket, count in counts.items():
        listed[bucket // joined - first] += count
    return [digits, first, *listed]


def _encoded(listed: list[int]) -> str:
    digits, first, *counts = listed
    tops = {JOINED[digits] * (place + 1) - 1: n for place, n in enumerate(counts, first) if n}
    return Histogram(digits, tops).encode()
