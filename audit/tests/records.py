"""Short ways to write records."""

import unittest
from dataclasses import replace
from typing import Any

from blackbox.judge import verdict
from blackbox.record import Call, Record


def call(op: str, at: float, session: str, epoch: int, **more: Any) -> Call:
    return replace(Call(op, at, at + 0.5, key="inventory/p", session=session, epoch=epoch), **more)


def grant(
    at: float, session: str, epoch: int, version: int = 0, state: str = "", **more: Any
) -> Call:
    more = {"request": epoch, **more}
    return call("activate", at, session, epoch, version=version, state=state, **more)


def write(at: float, session: str, epoch: int, version: int, state: str, **more: Any) -> Call:
    return call("write", at, session, epoch, version=version, state=state, **more)


def renew(at: float, session: str, **more: Any) -> Call:
    return replace(Call("renew", at, at + 0.1, session=session, ttl=10, standing=20), **more)


class JudgeTest(unittest.TestCase):
    def breaks(self, record: Record | list[Call], *rules: str) -> None:
        """The record breaks exactly these rules."""
        record = record if isinstance(record, Record) else Record(calls=record)
        self.assertEqual(set(rules), set(verdict.judge(record).broken))
        report = "\n".join(verdict.report(record)[0])
        for rule in rules:
            self.assertRegex(report, rf"{rule}: \d+ of")

    def passes(self, record: Record | list[Call]) -> None:
        self.breaks(record)
