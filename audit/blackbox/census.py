"""Objects with every kind of past, and what may be left of each once some clusters forget."""

import random
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from . import states
from .crew import Crew, together
from .judge.tally import grouped
from .mail import MailSession, Part
from .record import Call, Record
from .session import held
from .stage import Stage

KINDS = ("inventory", "escrow")
GONE = "no object"


class Census:
    def __init__(self, stage: Stage) -> None:
        self.keys: list[str] = []
        self.past = Record()  # Apart from the stage's, whose judge lets nothing be forgotten.
        self._stage = stage
        self._busy: set[str] = set()
        self._lock = threading.Lock()
        self._players = 0

    @contextmanager
    def living(self, clusters: list[str], pick: Callable[[random.Random], bool]) -> Iterator[None]:
        """Objects are made, moved, traded and deleted. Only those picked are touched."""
        awake = [key for key in self.keys if pick(self._stage.dice(f"{self._players} {key}"))]
        yield from self._playing(clusters, self.past, lambda s, d: self._live(s, d, awake))

    @contextmanager
    def probed(self, clusters: list[str], keys: list[str]) -> Iterator[None]:
        """Game servers keep asking, and save whatever they are granted."""

        def probe(session: MailSession, dice: random.Random) -> None:
            if (grant := session.activate(dice.choice(keys))).ok:
                session.save(held(grant), release=True)

        yield from self._playing(clusters, self._stage.record, probe)

    def _playing(
        self, clusters: list[str], record: Record, act: Callable[[MailSession, random.Random], None]
    ) -> Iterator[None]:
        sessions: dict[int, MailSession] = {}

        def step(n: int, cluster: str, dice: random.Random) -> None:
            if n not in sessions or not sessions[n].live:
                sessions[n] = MailSession(self._stage.lab, record, cluster, "player")
                sessions[n].open()
            if sessions[n].live:
                act(sessions[n], dice)

        with Crew() as crew:
            for cluster in clusters * 4:
                n = self._players = self._players + 1
                crew.repeat(partial(step, n, cluster, self._stage.dice(f"player {n}")), 0.1)
            yield
        together(MailSession.close, sessions.values())

    def _live(self, session: MailSession, dice: random.Random, awake: list[str]) -> None:
        kind, roll = dice.choice(KINDS), dice.random()
        with self._lock:
            free = [key for key in awake if key.startswith(kind) and key not in self._busy]
            if roll < 0.25 or len(free) < 3:
                keys = [dice.choice((kind, f"{kind}/{states.fresh()}"))]
            else:
                keys = dice.sample(free, 3 if roll < 0.45 else 1)
            self._busy.update(keys)
        claims = [session.activate(k, **({"create": True} if "/" in k else {})) for k in keys]
        holdings = [held(claim) for claim in claims if claim.ok]
        if len(holdings) > 1:
            session.write_all([Part(holding) for holding in holdings])
        for holding in holdings:
            if len(holdings) == 1:
                session.save(holding)
            session.do("delete" if roll > 0.88 else "release", holding)
        with self._lock:
            self._busy.difference_update(keys)
            for new in {holding.key for holding in holdings} - set(self.keys):
                self.keys.append(new)
                awake.append(new)

    def pasts(self) -> dict[str, "Past"]:
        calls = grouped(sorted(self.past.calls, key=lambda call: call.start), lambda c: c.key)
        return {key: Past(calls[key]) for key in self.keys}


class Past:
    """One object's changes, in order."""

    def __init__(self, calls: list[Call]) -> None:
        self.changes = [c for c in calls if c.possible and c.op in ("activate", "write", "delete")]
        self.epoch = max(call.epoch for call in calls)

    def since(self, time: float) -> list[Call]:
        """The last that was acknowledged by then, and all after it."""
        done = [n for n, call in enumerate(self.changes) if call.ok and call.end < time]
        return self.changes[max(done, default=0) :]

    def existed(self, time: float) -> bool:
        """Whether it was there then, and never deleted since."""
        changes = self.since(time)
        return changes[0].ok and changes[0].end < time and all(c.op != "delete" for c in changes)

    def homes(self, time: float) -> set[str]:
        return {call.host.split("/")[0] for call in self.since(time)}

    def states(self, time: float) -> set[str]:
        known = (c for c in self.since(time) if c.ok or c.op != "activate")
        return {GONE if call.op == "delete" else call.state for call in known}

    def __str__(self) -> str:
        return ", ".join(
            f"{c.end:.1f} {c.op} {c.host} e{c.epoch} {c.state}{'' if c.ok else '?'}"
            for c in self.changes[-7:]
        )
