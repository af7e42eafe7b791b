"""The rules for states, letters and backups, between one restore and the next."""

import bisect
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from .terms import INF, UPDATER, Json, Tally, epoch, err, key_of, parent_of, parts, perhaps

Order = tuple[int, float]  # An epoch and a version. A delete comes after every version.


@dataclass
class Erasures:
    by_operator: list[Json]
    tried: dict[str, float]
    sure: dict[str, float]

    def discarded(self, by: float, *keys: str) -> bool:
        """Whether one of them may have been erased together with its letters."""
        return any("/era" in key and self.tried.get(key, INF) < by for key in keys)


@dataclass
class Write:
    """All attempts to save one state."""

    key: str
    state: str
    epoch: int
    version: int  # 0 for one that a restore wrote.
    group: list[str]  # The states that are saved with it, or not at all.
    session: str = ""
    body: Json = field(default_factory=dict, repr=False)
    sent: float = INF
    acked: float = INF
    maybe: bool = False  # Some attempt was not refused.
    saved: bool = False  # It was acknowledged, or some of its group were shown.
    settled: bool = False  # If it had been saved, that would have been seen.

    @property
    def order(self) -> Order:
        return self.epoch, self.version


class World:
    def __init__(
        self,
        calls: list[Json],
        backups: list[Json],
        erasures: Erasures,
        labels: dict[str, str],
        restore: Json | None = None,
        horizon: float = INF,
    ) -> None:
        """What was sent after the horizon was undone by a restore before anyone read it all."""
        self.calls, self.backups, self.erasures, self.labels = calls, backups, erasures, labels
        self.restore, self.horizon = restore, horizon
        self.restored: dict[str, str] = {}
        self.writes: dict[str, Write] = {}
        self.saved: defaultdict[str, list[Write]] = defaultdict(list)
        self.deletes: defaultdict[str, list[Json]] = defaultdict(list)
        self.sent: dict[str, tuple[Write, str, Json]] = {}  # These three are by a letter's body.
        self.posts: defaultdict[str, list[Json]] = defaultdict(list)
        self.eaten: defaultdict[str | None, list[Write]] = defaultdict(list)
        finals = [op for op in calls if op.get("final") and op["op"] in ("activate", "inbox")]
        self.swept = {op["k"]: op for op in finals}

    def judge(self, rule: Tally, slack: float, unconfirmed: set[str]) -> dict[str, Write]:
        """The feed calls a state unconfirmed if its cluster had it, and its heir may not."""
        self.rule, self.unconfirmed = rule, unconfirmed
        self._gather()
        seen = list(filter(_shows, self.calls))
        self._reads(seen, self._floors(seen))
        self._births()
        self._updates()
        self._letters()
        self._kept_letters()
        self._posts()
        for backup in self.backups:
            self._backup(backup, slack)
        for write in self.writes.values():
            in_sight = write.key not in self.erasures.tried and write.sent < self.horizon
            write.settled = bool(self.swept) and in_sight
        return {state: write for state, write in self.writes.items() if write.version}

    def _gather(self) -> None:
        def unknown_delete(key: str, at: float, under: int) -> None:
            call = {"t0": at, "t1": INF, "q": {"epoch": under}, "r": {"error": "UNKNOWN"}}
            self.deletes[key].append(call)

        for op in self.erasures.by_operator:
            for key in op["ks"]:
                unknown_delete(key, op["t0"], 1 << 64)
        if self.restore:
            for key, at in self.erasures.tried.items():
                if at < self.restore["mid"]:
                    unknown_delete(key, at, 0)
            for key, state in self.restore["w"]["states"].items():
                if self.erasures.sure.get(key, INF) > self.restore["mid"]:
                    self.restored[key] = state
        for key, state in self.restored.items():
            if state:
                write = Write(key, state, 0, 0, [state], sent=0, acked=0, maybe=True, saved=True)
                self.writes[state] = write
        claims = set()
        for op in sorted(self.calls, key=lambda op: op["t0"]):
            if op["op"] in ("activate", "mint"):
                claim = (op["k"], op["s"], op["q"]["request"])
                op["first"] = claim not in claims
                claims.add(claim)
        for op in self.calls:
            for key, part in parts(op):
                group = [each["state"] for _, each in parts(op)]
                under, version = int(part.get("epoch", 0)), part.get("version", 1)
                write = Write(key, part["state"], under, version, group, op.get("s", ""), part)
                write = self.writes.setdefault(write.state, write)
                if perhaps(op):
                    write.maybe, write.sent = True, min(write.sent, op["t0"])
                if not err(op):
                    write.saved, write.acked = True, min(write.acked, op["t1"])
            if op["op"] == "delete" and perhaps(op):
                self.deletes[op["k"]].append(op)
            if op.get("probe"):
                self.rule("O2 O4 wrong versions and released epochs are refused", err(op), op)

    def _deleted(self, key: str, since: int, by: float) -> bool:
        """Whether a delete under that epoch, or a later one, may have happened."""
        return any(epoch(each) >= since and each["t0"] < by for each in self.deletes[key])

    def _floors(self, seen: list[Json]) -> dict[str, list[tuple[float, Order]]]:
        """For each object, the latest change that some client knew of at each time."""
        rule = self.rule
        known: defaultdict[str, list[tuple[float, Order]]] = defaultdict(list)
        for op in seen:
            if not (state := op["r"].get("state")):
                continue
            write = self.writes.get(state)
            fits = write and write.key == op["k"] and write.version in (0, op["r"]["version"])
            rule("O4 D5 R6 a state shown was sent, for that object and version", fits, op)
            if not (write and fits):
                continue
            if op["op"] == "look" and write.version:
                label = self.labels.get(write.session, UPDATER)
                rule("T22 a look names the writer", op["r"].get("writer") == label, op, label)
            rule("O5 a refused write is never shown", write.maybe and write.sent < op["t1"], op)
            for each in (self.writes[other] for other in write.group):
                each.saved = True
                known[each.key].append((op["t1"], each.order))
        successors: dict[tuple[str, str | int], Write] = {}
        for write in self.writes.values():
            if write.saved:
                self.saved[write.key].append(write)
                known[write.key].append((write.acked, write.order))
                place = (write.key, parent_of(write.state) or write.epoch)
                alone = successors.setdefault(place, write) is write
                rule("B2 O2 O4 no state has two successors", alone, write)
        for key, deletes in self.deletes.items():
            known[key] += [(each["t1"], (epoch(each), INF)) for each in deletes if not err(each)]
        for steps in known.values():
            steps.sort()
            for i in range(1, len(steps)):
                steps[i] = (steps[i][0], max(steps[i][1], steps[i - 1][1]))
        return known

    def _reads(self, seen: list[Json], floors: dict[str, list[tuple[float, Order]]]) -> None:
        rule = self.rule
        granted: defaultdict[str, list[Json]] = defaultdict(list)
        for op in seen:
            key, state, ended = op["k"], op["r"].get("state"), op["t1"]
            index = bisect.bisect(floors[key], op["t0"], key=lambda step: step[0])
            floor = floors[key][index - 1][1] if index else None
            if op["op"] in ("activate", "mint") and not err(op):
                granted[key].append(op)
                mine = epoch(op)
                older = [write.order for write in self.saved[key] if write.epoch < mine]
                floor = max(older + ([floor] if floor and floor[0] <= mine else []), default=None)
            if err(op):
                name = "O6 T10 never NOT_FOUND if it was written"
            elif op["op"] == "look":
                name = "T21 a look shows the last save"
            else:
                name = "B3 O3 O6 T1 T2 a grant or read shows every save"
            if not state:
                rule(name, not floor or self._deleted(key, floor[0], ended), op, "floor", floor)
            elif state in self.writes:
                rule(name, not floor or self.writes[state].order >= floor, op, "floor", floor)
            if err(op):
                if last := max((epoch(g) for g in granted[key] if g["t1"] < op["t0"]), default=0):
                    gone = self._deleted(key, last, ended)
                    rule("O6 O18 never NOT_FOUND if it was created", gone, op)
            elif "~" in key:
                gone = any(not err(each) and each["t1"] < op["t0"] for each in self.deletes[key])
                rule("O20 a deleted minted id stays deleted", not gone, op)
            created = op["op"] == "activate" and op["r"].get("created")
            if created and op["first"] and not op["r"].get("version"):
                others = [epoch(g) for g in granted[key] if g["s"] != op["s"]]
                last = max((each for each in others if each < epoch(op)), default=0)
                rule("O18 created once", not last or self._deleted(key, last, ended), op)

    def _updates(self) -> None:
        for op in self.calls:
            if op["op"] == "update" and err(op) == "CONFLICT":
                saved = self.writes[op["q"]["state"]].saved
                self.rule("an update that met CONFLICT is never saved", not saved, op)

    def _births(self) -> None:
        made: defaultdict[str, float] = defaultdict(lambda: INF)
        for op in self.calls:
            makes = op["op"] == "mint" or (op["op"] == "activate" and op["q"].get("create"))
            if makes and perhaps(op):
                made[op["k"]] = min(made[op["k"]], op["t0"])
        for op in self.calls:
            finds = op["op"] in ("activate", "look", "post") and not err(op)
            if finds and op["k"] not in self.restored:
                name = "O5 O19 O21 no refused claim, prefetch or reservation makes an object"
                self.rule(name, made[op["k"]] < op["t1"], op)

    def _letters(self) -> None:
        rule, erasures = self.rule, self.erasures
        bodies: dict[tuple[str, str], str] = {}
        places: defaultdict[str, set[tuple[str, str]]] = defaultdict(set)
        for op in self.calls:
            if op["op"] == "post":
                self.posts[op["q"]["body"]].append(op)
            for letter in op["r"].get("inbox", []):
                bodies[op["k"], letter["letter"]] = letter["body"]
                places[letter["body"]].add((op["k"], letter["letter"]))
        for write in self.writes.values():
            for letter in write.body.get("send", []):
                self.sent[letter["body"]] = (write, key_of(letter), letter)
            for name in write.body.get("consume", []) if write.saved else []:
                self.eaten[bodies.get((write.key, name))].append(write)
        old = set(self.restore["w"]["letters"] if self.restore else [])
        returned: set[str] = set()
        for op in self.calls:
            for letter in op["r"].get("inbox", []):
                body = letter["body"]
                gone = any(write.acked < op["t0"] for write in self.eaten[body])
                rule("T7 T9 a consumed letter is gone", not gone, body, op)
                if body in self.sent:
                    self._arrival(op, letter, returned)
                elif body not in old:
                    posts = self.posts.get(body, [])
                    posted = any(map(perhaps, posts))
                    rule("O5 T14 a refused post is not delivered", posted, body, posts)
        left = {each["body"] for op in self.swept.values() for each in op["r"].get("inbox", [])}
        for op in self.swept.values():
            rule("F3 every object is served after healing", err(op) in (None, "NOT_FOUND"), op)
        for body, where in places.items():
            eaters = self.eaten[body]
            back = body in left and any(write.sent < self.horizon for write in eaters)
            once = len(where) == 1 and len(eaters) <= 1 and not back
            rule("T6 T7 T14 a letter or post is in one place, and consumed once", once, body, where)
        due: dict[str, list[str]] = {}
        for body, (write, to, _) in self.sent.items():
            if write.saved and write.sent < self.horizon:
                due[body] = [write.key, to]
        for body, posts in self.posts.items():
            taken = [op for op in posts if not err(op) and op["t0"] < self.horizon]
            if any(not (self.restore and op["r"]["repeat"]) for op in taken):
                due[body] = [posts[0]["k"]]
        for body in old:
            if self.restore and not erasures.tried.keys() & set(self.restore["w"]["ends"][body]):
                due[body] = []
        for body, keys in due.items() if self.swept else []:
            read = all(err(self.swept[k]) in (None, "NOT_FOUND") for k in keys if k in self.swept)
            if read and not erasures.discarded(INF, *keys):
                there = self.eaten[body] or body in left
                rule("T6 T18 T19 T20 no letter or post is lost", there, body, keys, places[body])

    def _arrival(self, op: Json, letter: Json, returned: set[str]) -> None:
        body = letter["body"]
        write, to, sent = self.sent[body]
        unseen = not self.swept or write.key in self.erasures.tried or write.sent > self.horizon
        ends = (write.key, to) if "returned" in letter else (to, write.key)
        right = (op["k"], key_of(letter["from"])) == ends
        name = "T5 T9 T10 a letter comes from a saved write, to the right inbox"
        self.rule(name, right and (write.saved or (write.maybe and unseen)), body, op)
        if "returned" in letter and body not in returned:
            returned.add(body)
            cause = "returnAfterMs" in sent
            if letter["returned"] == "NOT_FOUND":
                before = [each.epoch for each in self.saved[to] if each.acked < write.sent]
                cause = not before or self._deleted(to, max(before), op["t1"])
            self.rule("T10 T11 a letter returns only for cause", cause, letter, write, op["t1"])

    def _kept_letters(self) -> None:
        """This holds whoever sent the letter, and however that was answered."""
        consumed: defaultdict[tuple[str, str], float] = defaultdict(lambda: INF)
        for write in self.writes.values():
            for name in write.body.get("consume", []):
                consumed[write.key, name] = min(consumed[write.key, name], write.sent)
        listed: defaultdict[str, dict[str, float]] = defaultdict(dict)
        for op in self.calls:
            key = op["k"]
            if op["op"] != "inbox" or err(op) or self.erasures.discarded(op["t1"], key):
                continue
            names = {letter["letter"] for letter in op["r"]["inbox"]}
            for name, since in listed[key].items():
                if since < op["t0"] and op["t1"] < consumed[key, name]:
                    self.rule("T7 T9 a letter stays until it is consumed", name in names, name, op)
            listed[key] = dict.fromkeys(names, float(op["t1"])) | listed[key]

    def _posts(self) -> None:
        rule = self.rule
        allowed = (None, "UNKNOWN", "OVERLOADED", "TOO_OLD", "NOT_FOUND", "FULL")
        for posts in self.posts.values():
            firsts = sum(op["r"].get("repeat") is False for op in posts)
            rule("T14 one post for a key is not a repeat", firsts <= 1, posts)
            taken = min((op["t1"] for op in posts if not err(op)), default=INF)
            for op in posts:
                rule("T15 a post's passing failure is UNKNOWN", err(op) in allowed, op)
                if op["t0"] > taken:
                    denied = err(op) in ("NOT_FOUND", "FULL")
                    rule("T16 a delivered post is never denied", not denied, op)
                late = err(op) == "TOO_OLD" and "LOST" not in op["r"]["message"]
                if late and "~" not in op["k"] and not self.restore:
                    rule("T16 TOO_OLD only after a delete", self._deleted(op["k"], 0, op["t1"]), op)

    def _backup(self, op: Json, slack: float) -> None:
        rule, tried, name = self.rule, self.erasures.tried, op["dir"]
        states, moment = op["w"]["states"], op["op"] == "moment"
        kind = "H9" if moment else "R1"
        rule(f"{kind} each object once", not op["w"]["twice"], name, op["w"]["twice"])
        for key, state in states.items():
            if state:
                write, unseen = self.writes.get(state), not self.swept or key in tried
                # A crash at the cut would have left it, though a retirement dropped it later.
                unseen |= state in self.unconfirmed and not moment
                saved = write and (write.saved or (write.maybe and unseen))
                rule(f"{kind} only saved states", saved, name, key, state)
        inside: list[Write] = []
        outside: list[Write] = []
        for key, writes in self.saved.items():
            for write in writes:
                if kept := self.writes.get(states.get(key)):
                    (inside if write.order <= kept.order else outside).append(write)
                elif not (moment and key in tried) and not self._deleted(
                    key, write.epoch, op["t1"] + slack * moment
                ):
                    outside.append(write)
        if inside and outside:
            first = min(outside, key=lambda write: write.acked)
            last = max(inside, key=lambda write: write.sent)
            if moment:
                cut = first.acked > op["t0"] - slack and last.sent < op["t0"] + slack
            else:
                cut = first.acked > max(last.sent, op["t0"])
            rule(f"{kind} one cut", cut, name, op["t0"], "lacks", first, "has", last)
        has, lacks = {write.state for write in inside}, {write.state for write in outside}
        for write in inside:
            if len(write.group) > 1:
                whole = lacks.isdisjoint(write.group)
                rule(f"{kind} T20 no atomic write is split", whole, name, write)
        copies = Counter(op["w"]["letters"])
        for body, (write, to, _) in self.sent.items():
            if moment:
                erased = write.key in tried or to in tried
            else:
                erased = self.erasures.discarded(op["t1"], write.key, to)
            if erased or (write.key in tried and not write.saved):
                continue
            eaters = [each.state for each in self.eaten[body]]
            proof = (name, body, copies[body], write.key, to)
            if write.state in lacks or (self.swept and not write.saved) or has.intersection(eaters):
                rule(f"{kind} T20 no letter is doubled", not copies[body], *proof)
            elif self.swept and write.state in has and lacks.issuperset(eaters):
                rule(f"{kind} T20 each letter is there once", copies[body] == 1, *proof)


def _shows(op: Json) -> bool:
    """Whether it says what the object's state is, or that there is none."""
    if op["q"].get("withdraw"):
        return False
    if err(op) == "NOT_FOUND":
        return op["op"] in ("activate", "look", "post", "show")
    return not err(op) and op["op"] in ("activate", "mint", "read", "look")
