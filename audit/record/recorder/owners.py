"""The rules for grants and sessions."""

from collections import defaultdict
from itertools import pairwise
from typing import Any

from .terms import INF, Json, Tally, epoch, err, in_tag, key_of, lets_go, perhaps


class Earliest(dict[Any, float]):
    def __missing__(self, key: Any) -> float:
        return INF

    def note(self, key: Any, at: float) -> None:
        self[key] = min(self[key], at)


def _claim(op: Json) -> tuple[str, str, int]:
    return op["k"], op["s"], op["q"]["request"]


class Owners:
    def __init__(
        self, ops: list[Json], calls: list[Json], opened: dict[str, Json], rule: Tally
    ) -> None:
        self.ops, self.calls, self.opened, self.rule = ops, calls, opened, rule
        self.leases: defaultdict[str, list[Json]] = defaultdict(list)
        self.closed, self.expired, self.retired = Earliest(), Earliest(), Earliest()
        self.let_go, self.asked, self.rebuilt = Earliest(), Earliest(), Earliest()
        self.grants: defaultdict[str, dict[int, Json]] = defaultdict(dict)  # The first answers.
        self.held: dict[tuple[str, int], Json] = {}  # The answers that a game acted on.
        self.takes: defaultdict[str, list[Json]] = defaultdict(list)
        self._ends: dict[tuple[str, int], float] = {}

    def judge(self) -> None:
        self._gather()
        self._claims()
        self._sessions()
        self._successions()
        self._uses()
        self._updates()

    def _gather(self) -> None:
        for op in sorted((op for op in self.ops if "q" in op), key=lambda op: op["t1"]):
            session = op.get("s") or op["r"].get("session")
            if op["op"] in ("open", "renew") and not err(op):
                self.leases[session].append(op)
            if op["op"] == "close":
                self.closed.note(session, op["t0"])
            if err(op) == "SESSION_EXPIRED":
                self.expired.note(session, op["t1"])
            if lets_go(op):
                self.let_go.note((op["k"], epoch(op)), op["t0"])
        recovered = [op for op in self.ops if op.get("what") == "recover" and not op["rc"]]
        added = [op for op in self.ops if op.get("what") == "add-done"]
        for op in self.ops:
            if op["op"] == "restore" or (
                op["op"] == "disaster" and op["f"] in ("giveup", "putback")
            ):
                for session, opening in self.opened.items():
                    if op.get("c") in (None, opening["c"]) and opening["t0"] < op["t1"]:
                        self.closed.note(session, op["t0"])
            if op.get("what") == "rebuilding":
                # That ends the cluster's sessions (F13). Their grants must still be outwaited.
                done = [each["t0"] for each in recovered if each["t0"] > op["t0"]]
                for session, opening in self.opened.items():
                    if opening["c"] == op["c"] and opening["t0"] < min(done, default=0):
                        self.rebuilt.note(session, op["t0"])
            if op.get("verb") == "retire" and perhaps(op):
                # A dark cluster opens sessions until it hears that it is retired, however late.
                (cluster,) = op["q"]["clusters"]
                adds = [add["t0"] for add in added if add["c"] == cluster and add["t0"] > op["t0"]]
                for session, opening in self.opened.items():
                    if opening["c"] == cluster and opening["t0"] < min(adds, default=INF):
                        self.retired.note(session, op["t0"])

    def _claims(self) -> None:
        rule, withdrawn, by_label = self.rule, Earliest(), Earliest()
        epochs = defaultdict(set)
        claims = [op for op in self.calls if op["op"] in ("activate", "mint")]
        for op in claims:
            key, claim = op["k"], _claim(op)
            self.asked.note(claim, op["t0"])
            by_label.note((key, self.opened[op["s"]]["q"]["label"]), op["t0"])
            rule("D12 nothing is LOST", err(op) != "LOST", op)
            if op["q"].get("ifOwned") == "take" or op["q"].get("replaceOwn"):
                self.takes[key].append(op)
            if op["q"].get("withdraw") and err(op) == "STALE_EPOCH":
                withdrawn.note(claim, op["t1"])
            if err(op):
                continue
            first = self.grants[key].setdefault(epoch(op), op)
            if not op.get("late") and not op["q"].get("withdraw"):
                self.held.setdefault((key, epoch(op)), op)
            epochs[claim].add(epoch(op))
            rule("O1 an epoch is granted once", _claim(first) == claim, op, first)
            rule("O9 O25 one grant for a request", len(epochs[claim]) == 1, op, epochs[claim])
            rule("O24 nothing is granted after a withdrawal", op["t0"] < withdrawn[claim], op)
            if op["op"] == "mint":
                rule("O27 minted id", op["r"]["id"] == key[4:], op)
        for op in claims:  # An operator's erasure is an owner too, and is not in the record.
            if (label := op["r"].get("ownerLabel")) and "/era" not in op["k"]:
                asked = by_label[op["k"], label] < op["t1"]
                rule("O13 OWNED names a session that claimed it", asked, op)

    def _believes(self, session: str, grant: Json | None = None) -> float:
        """Until when a dutiful client acts on the session, or on its grant."""
        end = standing = 0.0
        needs = False
        for op in self.leases[session]:
            lease = op["r"]
            revoked = grant and any(
                (key_of(each), int(each["epoch"])) == (grant["k"], epoch(grant))
                for each in lease.get("revoked", [])
            )
            if (end and op["t1"] > end) or revoked:
                end = min(end, op["t1"])
                break
            if grant and needs and op["t1"] > max(standing, grant["t1"]):
                break
            end = max(end, op["t0"] + lease["ttlMs"] / 1e3)
            standing = max(standing, op["t0"] + lease["standingMs"] / 1e3)
            if grant:
                listed = grant["k"][:3] in lease.get("standingClasses", [])
                needs = grant["r"].get("needsStanding") or listed
        return min(end, standing if needs else INF)

    def _until(self, key: str, under: int) -> float:
        """When the owner stopped acting on its grant."""
        if (key, under) not in self._ends:
            grant = self.grants[key][under]
            given_up = min(self.let_go[key, under], self.closed[grant["s"]])
            self._ends[key, under] = min(given_up, self._believes(grant["s"], grant))
        return self._ends[key, under]

    def _taken(self, key: str, under: int, by: float) -> bool:
        """Whether a take, or its own session's later claim, may have ended the grant."""
        grant = self.grants[key][under]
        return any(
            op["t0"] < by
            and op["t1"] > grant["t0"] - 20 * (err(op) == "UNKNOWN")
            and _claim(op) != _claim(grant)
            and (op["s"] == grant["s"] or op["q"]["ifOwned"] == "take")
            for op in self.takes[key]
        )

    def _sessions(self) -> None:
        for session in self.opened:
            ended, believed = self.expired[session], self._believes(session)
            due = min(believed, self.closed[session], self.retired[session], self.rebuilt[session])
            self.rule("O16 O29 C6 a renewed session lasts", ended > due, session, ended, believed)
        for (key, under), grant in self.held.items():
            ended, retired = self.expired[grant["s"]], self.retired[grant["s"]]
            if max(retired, grant["t1"]) < ended < min(retired + 60, self.rebuilt[grant["s"]]):
                free = ended > self._until(key, under) or self._taken(key, under, ended)
                name = "C9 a retirement ends no session early that owns something"
                self.rule(name, free, grant, ended)

    def _successions(self) -> None:
        for key, grants in self.grants.items():
            for older, newer in pairwise(sorted(grants)):
                first, second = grants[older], grants[newer]
                rises = second["t1"] > self.asked[_claim(first)]
                self.rule("O1 epochs rise", rises, first, second)
                if first["s"] != second["s"]:
                    held = self.held.get((key, older))
                    apart = (
                        not held
                        or self.let_go[key, older] < second["t1"]
                        or self._until(key, older) <= max(held["t1"], second["t1"]) + 0.002
                    )
                    self.rule("B5 B6 O7 O15 C14 never two live owners", apart, first, second)

    def _updates(self) -> None:
        for op in self.calls:
            if op["op"] == "update" and not err(op):
                key, before = op["k"], epoch(op) - 1
                free = (key, before) not in self.held or self._until(key, before) < op["t1"]
                free = free or self._taken(key, before, op["t1"])
                self.rule("an update waits for the owner to go", free, op)
                self.rule("an update's epoch is no grant's", epoch(op) not in self.grants[key], op)
                foretold = in_tag(op["r"]["tag"]) == (epoch(op), op["q"]["version"])
                self.rule("an update is answered with its epoch and version", foretold, op)

    def _uses(self) -> None:
        for op in self.calls:
            key, under, ended = op["k"], epoch(op), op["t1"]
            if op["op"] not in ("read", "inbox", "write") or under not in self.grants[key]:
                continue
            if not err(op) and op["op"] != "write":
                passed = any(e > under and g["t1"] < op["t0"] for e, g in self.grants[key].items())
                self.rule("O3 O13 a read proves ownership", not passed, op)
            over = ended > self._until(key, under)
            if ended < self.retired[op["s"]] + 60:
                served = err(op) not in ("SESSION_EXPIRED", "NOT_JOINED")
                served |= err(op) == "SESSION_EXPIRED" and ended > self.rebuilt[op["s"]]
                self.rule(
                    "C6 C9 an owner is served, until a minute after a retirement",
                    served or over,
                    op,
                )
            kept = err(op) not in ("STALE_EPOCH", "NOT_FOUND")
            excused = kept or over or self._taken(key, under, ended)
            self.rule("O17 C6 F5 an owner keeps its object", excused, op)
