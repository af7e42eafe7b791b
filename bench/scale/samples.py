"""The file of a machine's raw samples: blocks of columns, each compressed by itself.

A column holds its first value and then the steps, so that running totals take little room. A
machine that is cut short loses only its last block.
"""

import json
import lzma
import math
from bisect import bisect_left
from itertools import accumulate, pairwise
from pathlib import Path

Row = dict[str, int]


def append(file: Path, rows: list[Row]) -> None:
    """A figure that a row lacks is taken to be unchanged."""
    block = {}
    for key in sorted({key for row in rows for key in row}):
        values = [0]
        for row in rows:
            values.append(row.get(key, values[-1]))
        block[key] = [after - before for before, after in pairwise(values)]
    with file.open("ab") as blocks:
        text = json.dumps(block, separators=(",", ":")) + "\n"
        blocks.write(lzma.compress(text.encode(), preset=1))


class Samples:
    def __init__(self, file: Path) -> None:
        self.columns: dict[str, list[int]] = {"atMs": []}
        for block in map(json.loads, _blocks(file)):
            before, count = len(self.columns["atMs"]), len(block["atMs"])
            for key in block.keys() | self.columns.keys():
                column = self.columns.setdefault(key, [0] * before)
                column += accumulate(block[key]) if key in block else column[-1:] * count
        self.times = [ms / 1000 for ms in self.columns.pop("atMs")]

    def named(self, prefix: str) -> list[str]:
        return [key for key in self.columns if key.startswith(prefix)]

    def growth(self, key: str, start: float, end: float) -> float:
        """Of a running total, which is taken to grow evenly between samples."""
        return max(0, self._at(key, end) - self._at(key, start)) if key in self.columns else 0

    def reaches(self, key: str, start: float, growth: float) -> float:
        """The first sample at which a running total had grown so much."""
        later = self.times[bisect_left(self.times, start) :]
        return next((at for at in later if self.growth(key, start, at) >= growth), math.inf)

    def readings(self, key: str, start: float, end: float) -> list[int]:
        """Those in that time, and the next."""
        first, last = bisect_left(self.times, start), bisect_left(self.times, end)
        return [each for each in self.columns.get(key, [])[first : last + 1] if each]

    def _at(self, key: str, moment: float) -> float:
        column, after = self.columns[key], bisect_left(self.times, moment)
        if after in (0, len(column)):
            return column[min(after, len(column) - 1)]
        share = (moment - self.times[after - 1]) / (self.times[after] - self.times[after - 1])
        return column[after - 1] + share * (column[after] - column[after - 1])


def _blocks(file: Path) -> list[bytes]:
    """Up to one that was being written when the file was copied."""
    blocks, rest = [], file.read_bytes() if file.exists() else b""
    while rest:
        reader = lzma.LZMADecompressor()
        block, rest = reader.decompress(rest), reader.unused_data
        if reader.eof:
            blocks.append(block)
    return blocks
