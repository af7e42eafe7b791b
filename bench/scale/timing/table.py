"""Prints tables that can be pasted into the journal."""

import math
from collections.abc import Iterable, Mapping

from scale.phases import figure

Line = Mapping[str, object]


def show(title: str, lines: Iterable[Line]) -> None:
    rows = list(lines)
    columns = list(dict.fromkeys(column for row in rows for column in row))
    if rows:
        print(f"\n{title}\n\n|", " | ".join(columns), "|\n" + "|---" * len(columns) + "|")
    for row in rows:
        print("|", " | ".join(cell(row.get(column, "")) for column in columns), "|")


def cell(value: object) -> str:
    if isinstance(value, tuple):
        return "; ".join(map(cell, value))
    if isinstance(value, float):
        return "?" if math.isnan(value) else "never" if math.isinf(value) else _number(value)
    return str(value)


def _number(value: float) -> str:
    return figure(round(value, 2 if abs(value) < 1 else 1))
