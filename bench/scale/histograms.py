"""Reads and writes the HdrHistograms of `tenure load --save`."""

import base64
import struct
import zlib
from collections import Counter
from typing import NamedTuple

HEADER = struct.Struct(">IIIIQQd")
COOKIE, COMPRESSED_COOKIE = 0x1C849313, 0x1C849314
LONGEST_MICROS = 1 << 40


class Histogram(NamedTuple):
    digits: int
    counts: dict[int, int]  # By bucket, in order.

    @staticmethod
    def decode(text: str) -> "Histogram":
        data = zlib.decompress(base64.b64decode(text)[8:])
        counts = {}
        bucket = word = shift = 0
        for byte in data[HEADER.size :]:
            word, shift = word | (byte & 0x7F) << shift, shift + 7
            if byte & 0x80:
                continue
            # An odd word is a run of empty buckets.
            if word and not word & 1:
                counts[bucket] = word >> 1
            bucket += (word + 1) >> 1 if word & 1 else 1
            word = shift = 0
        return Histogram(HEADER.unpack_from(data)[3], counts)

    def encode(self) -> str:
        body, following = bytearray(), 0
        for bucket, count in self.counts.items():
            empty = [2 * (bucket - following) - 1] if bucket > following else []
            for word in (*empty, 2 * count):
                while word > 0x7F:
                    body.append(word & 0x7F | 0x80)
                    word >>= 7
                body.append(word)
            following = bucket + 1
        header = HEADER.pack(COOKIE, len(body), 0, self.digits, 1, LONGEST_MICROS, 1)
        packed = zlib.compress(header + body, 1)
        framed = struct.pack(">II", COMPRESSED_COOKIE, len(packed)) + packed
        return base64.b64encode(framed).decode()

    def micros(self) -> Counter[int]:
        """By each bucket's greatest value, as the command reports them."""
        half_bits = (2 * 10**self.digits - 1).bit_length() - 1
        waits: Counter[int] = Counter()
        for bucket, count in self.counts.items():
            doublings = max(0, (bucket >> half_bits) - 1)
            waits[((bucket + 1 - (doublings << half_bits)) << doublings) - 1] = count
        return waits


def quantile(counts: Counter[int], share: float) -> float:
    left = share * counts.total()
    for value in sorted(counts):
        if (left := left - counts[value]) <= 0:
            return value
    return float("nan")
