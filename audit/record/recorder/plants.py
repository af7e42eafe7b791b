"""Tests the judge: plants one wrong answer in a real record, and demands that its rule objects.

A plant lists the spots where it would surely break a promise. Those are chosen from the record
alone, and not by asking the judge.
"""

import multiprocessing
import os
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from itertools import pairwise

from .history import gaps_of
from .judge import Record, judge
from .terms import INF, Json, epoch, err, key_of, lets_go, parent_of, parts

Spots = Iterator[Callable[[], object]]
SHOWS_EVERY_SAVE = "B3 O3 O6 T1 T2 a grant or read shows every save"


class Plants:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.again = min((op["t0"] for op in record.named("again")), default=INF)
        self.by_key: defaultdict[str, list[Json]] = defaultdict(list)
        self.leases: defaultdict[str, list[Json]] = defaultdict(list)
        self.attempts: defaultdict[str, list[Json]] = defaultdict(list)
        self.shown: defaultdict[str, list[Json]] = defaultdict(list)
        self.acked: dict[str, float] = {}  # States, and the bodies of letters and posts.
        self.consumed: dict[str, float] = {}  # When that was first tried.
        self.plain_letters: set[str] = set()  # Between objects that are never deleted.
        self.deleted = {op["k"] for op in record.named("delete")}
        for op in sorted((op for op in record.ops if "q" in op), key=lambda op: op["t1"]):
            if op["op"] in ("open", "renew", "close") and not err(op):
                self.leases[op.get("s") or op["r"]["session"]].append(op)
            if "k" not in op:
                continue
            self.by_key[op["k"]].append(op)
            if op["r"].get("state"):
                self.shown[op["r"]["state"]].append(op)
            if op["r"].get("repeat") is False:
                self.acked.setdefault(op["q"]["body"], op["t1"])
            for key, part in parts(op):
                self.attempts[part["state"]].append(op)
                for name in part.get("consume", []):
                    self.consumed[name] = min(self.consumed.get(name, INF), op["t0"])
                for letter in part.get("send", []):
                    if self._lasts(key) and self._lasts(key_of(letter)):
                        self.plain_letters.add(letter["body"])
                if not err(op):
                    for name in [part["state"], *(each["body"] for each in part.get("send", []))]:
                        self.acked.setdefault(name, op["t1"])
        self.states = {state.split("<")[0]: state for state in self.attempts}
        self.upheavals = record.named("disaster", "restore")
        self.closes = {op["s"]: op["t0"] for op in record.named("close")}

    def ways(self) -> dict[str, tuple[str, Spots]]:
        """By name: the rule that must object, and the spots."""
        return {
            "older grant": (SHOWS_EVERY_SAVE, self._older("activate")),
            "older read": (SHOWS_EVERY_SAVE, self._older("read")),
            "older look": ("T21", self._older("look")),
            "half an atomic write": (SHOWS_EVERY_SAVE, self._half()),
            "refused write shown": ("O5 a refused write", self._refused()),
            "two writes of one version": ("B2", self._fork()),
            "saved update is told CONFLICT": ("an update that met", self._update_refused()),
            "update takes a grant's epoch": ("an update's epoch", self._update_granted()),
            "due time forgotten": ("a due time is shown", self._due_forgotten()),
            "offered early": ("nothing is offered early", self._offered_early()),
            "never offered": ("every due object", self._never_offered()),
            "false NOT_FOUND": ("O6 T10", self._final({"error": "NOT_FOUND"})),
            "false LOST": ("D12", self._final({"error": "LOST"})),
            "epoch falls": ("O1 epochs rise", self._epoch_falls()),
            "epoch given again": ("O1 an epoch is granted once", self._regranted()),
            "two live owners": ("B5", self._overlap()),
            "owner evicted": ("O17", self._evicted()),
            "renewed session ends": ("O16 O29", self._session_ends()),
            "retired owner's session ends": ("C9 a retirement ends", self._retired_owner_ends()),
            "session's id given again": ("O16 O27", self._twice(self._good("open"))),
            "wrong owner named": ("O13 OWNED", self._wrong_owner()),
            "wrong writer": ("T22", self._wrong_writer()),
            "lost letter": ("T6 T18", self._lost_letter()),
            "letter missing for a while": ("T7 T9 a letter stays", self._missing_letter()),
            "doubled letter": ("T6 T7 T14", self._doubled_letter()),
            "post taken twice": ("T14 one post", self._post_twice()),
            "torn backup": ("R1 one cut", self._torn("backup")),
            "torn moment": ("H9 one cut", self._torn("moment")),
            "letter doubled in a backup": ("R1 T20 each letter", self._doubled_in_backup()),
            "idle object lost": ("R11 C15", self._idle_lost()),
            "change missing from the feed": ("H1 every save", self._unfed()),
            "feed out of order": ("H3 in order", self._swapped()),
            "configuration reverts": ("B4 C1", self._reverted()),
            "erased object is back": ("E1 E3 E6", self._revived()),
            "erased state on a disk": ("E1 E2", self._changed("erase", before=1, left=["h"])),
            "save on too few disks": ("B1", self._too_few_disks()),
            "save in too few racks": ("B9", self._changed("placed", racks=[])),
        }

    def _good(self, name: str) -> list[Json]:
        """Plain successes from before any restore, of objects that nobody erases by name."""
        return [
            op
            for op in self.record.named(name)
            if not (op.get("r", {}).get("error") or op.get("rc") or op.get("late"))
            and not op.get("q", {}).get("withdraw")
            and "/era" not in op.get("k", "")
            and op.get("t1", 0) < self.again
        ]

    def _parent(self, state: str) -> str | None:
        return self.states.get(parent_of(state)) if state else None

    def _rewind(self, op: Json) -> None:
        op["r"].update(version=op["r"]["version"] - 1, state=self._parent(op["r"]["state"]))

    def _lasts(self, key: str) -> bool:
        return "/era" not in key and key not in self.deleted

    def _solid(self, session: str, until: float) -> bool:
        """Whether it had its lease and standing throughout, with a second to spare."""
        opening = self.leases[session][0]
        if self.closes.get(session, INF) < until + 1:
            return False
        if any(op["t0"] < until + 1 and op["t1"] > opening["t0"] for op in self.upheavals):
            return False
        end = opening["t1"]
        for op in self.leases[session]:
            if op["t1"] > until or op["op"] == "close":
                break
            if op["t1"] > end or op["r"].get("revoked"):
                return False
            end = op["t0"] + min(op["r"]["ttlMs"], op["r"]["standingMs"]) / 1e3 - 1
        return bool(end > until)

    def _changed(self, name: str, **fields: object) -> Spots:
        return (partial(op.update, fields) for op in self._good(name))

    def _twice(self, ops: list[Json]) -> Spots:
        return (partial(self.record.ops.append, op) for op in ops)

    def _update_refused(self) -> Spots:
        return self._twice([op | {"r": {"error": "CONFLICT"}} for op in self._good("update")])

    def _update_granted(self) -> Spots:
        for op in self._good("update"):
            grants = [each for each in self.by_key[op["k"]] if each["op"] == "activate"]
            if later := [each for each in grants if not err(each) and epoch(each) > epoch(op)]:
                yield partial(later[0]["r"].update, epoch=str(epoch(op)))

    def _older(self, name: str) -> Spots:
        for op in self._good(name):
            state = op["r"]["state"]
            if self._parent(state) and self.acked.get(state, INF) < op["t0"]:
                yield partial(self._rewind, op)

    def _half(self) -> Spots:
        """Nobody hears that it was saved. Then one part is shown, and another is not."""

        def split(state: str) -> None:
            for op in self.attempts[state]:
                op["r"] = {"error": "UNKNOWN"}
            for op in self.shown[state]:
                self._rewind(op)

        grants = {op["r"]["state"] for op in self._good("activate")}
        for op in self._good("atomic"):
            one, other = (part["state"] for part in op["q"]["writes"][:2])
            if one in grants and other in grants and self._parent(other):
                yield partial(split, other)

    def _refused(self) -> Spots:
        def refuse(state: str) -> None:
            for op in self.attempts[state]:
                op["r"] = {"error": "UNAVAILABLE"}

        return (partial(refuse, op["r"]["state"]) for op in self._good("read") if op["r"]["state"])

    def _fork(self) -> Spots:
        for op in self._good("write"):
            rival = {**op, "q": {**op["q"], "state": "9999999" + op["q"]["state"]}}
            yield partial(self.record.ops.append, rival)

    def _last_grants(self) -> list[Json]:
        finals = [op for op in self._good("activate") if op.get("final") and op["r"]["state"]]
        return [op for op in finals if op["r"]["state"] in self.acked and self._lasts(op["k"])]

    def _final(self, answer: Json) -> Spots:
        return (partial(op.update, r=answer) for op in self._last_grants())

    def _epoch_falls(self) -> Spots:
        return (partial(op["r"].update, epoch="1") for op in self._last_grants())

    def _regranted(self) -> Spots:
        for op in self._good("activate"):
            other = {**op, "q": {**op["q"], "request": op["q"]["request"] + 10**6}}
            yield partial(self.record.ops.append, other)

    def _releases(self, grant: Json) -> list[Json]:
        return [op for op in self.by_key[grant["k"]] if lets_go(op) and epoch(op) == epoch(grant)]

    def _overlap(self) -> Spots:
        """An owner with a good lease lets go only after another session was granted its object."""

        def hold_on(grant: Json) -> None:
            for op in self._releases(grant):
                op.update(t0=op["t0"] + 600, t1=op["t1"] + 600)

        grants = sorted(self._good("activate"), key=lambda op: (op["k"], epoch(op)))
        for one, other in pairwise(grants):
            follows = one["k"] == other["k"] and epoch(other) == epoch(one) + 1
            rivals = follows and one["s"] != other["s"] and one["t1"] < other["t1"]
            if rivals and self._solid(one["s"], other["t1"]):
                yield partial(hold_on, one)

    def _sole_owners(self) -> Iterator[tuple[Json, Json]]:
        """A mint and a read under it, while nobody else has asked for the object."""
        for read in self._good("read"):
            before = [op for op in self.by_key[read["k"]] if op["t0"] < read["t1"] + 0.001]
            mints = [op for op in before if op["op"] == "mint" and not err(op)]
            mints = [op for op in mints if not op.get("late") and op["t1"] < read["t0"]]
            alone = not any(op["op"] == "activate" or lets_go(op) for op in before)
            if mints and alone and self._solid(read["s"], read["t1"]):
                yield mints[0], read

    def _evicted(self) -> Spots:
        return (partial(op.update, r={"error": "STALE_EPOCH"}) for _, op in self._sole_owners())

    def _stays_joined(self, session: str, until: float) -> bool:
        opening = self.leases[session][0]
        last = None
        for op in self.record.named("change"):
            if op["q"].get("clusters") == [opening["c"]] and op["t0"] < until:
                last = op
        return not last or (
            last["verb"] == "add" and not err(last) and last["t1"] < opening["t0"] - 0.1
        )

    def _expiry(self, op: Json) -> Json:
        answer = {"error": "SESSION_EXPIRED"}
        return {"op": "renew", "q": {}, "r": answer} | {f: op[f] for f in ("c", "s", "t0", "t1")}

    def _session_ends(self) -> Spots:
        for op in self._good("renew")[::20]:
            if self._solid(op["s"], op["t1"]) and self._stays_joined(op["s"], op["t1"]):
                yield partial(self.record.ops.append, self._expiry(op))

    def _retired_owner_ends(self) -> Spots:
        for mint, read in self._sole_owners():
            if self._stays_joined(read["s"], read["t1"]):
                retire = {"op": "change", "verb": "retire", "t0": mint["t1"], "t1": mint["t1"]}
                retire |= {"q": {"clusters": [read["c"]]}, "r": {"error": "UNKNOWN"}}
                yield partial(self.record.ops.extend, [retire, self._expiry(read)])

    def _wrong_owner(self) -> Spots:
        for op in self.record.named("activate"):
            if op["r"].get("ownerLabel") and "/era" not in op["k"]:
                yield partial(op["r"].update, ownerLabel="x")

    def _wrong_writer(self) -> Spots:
        return (
            partial(op["r"].update, writer="x") for op in self._good("look") if op["r"]["state"]
        )

    def _last_inboxes(self) -> Iterator[list[Json]]:
        """After a restore too."""
        for key, ops in self.by_key.items():
            inboxes = [op for op in ops if op["op"] == "inbox" and op.get("final")]
            if "/era" not in key and inboxes and inboxes[-1]["r"].get("inbox"):
                yield inboxes[-1]["r"]["inbox"]

    def _lost_letter(self) -> Spots:
        for inbox in self._last_inboxes():
            for letter in inbox:
                erasable = letter.get("from") and "/era" in key_of(letter["from"])
                if letter["body"] in self.acked and not erasable:
                    yield partial(inbox.remove, letter)

    def _missing_letter(self) -> Spots:
        ops = sorted(self._good("inbox"), key=lambda op: (op["k"], op["t1"]))
        for one, (other, third) in zip(ops, pairwise(ops[1:]), strict=False):
            if one["k"] == third["k"] and one["t1"] < other["t0"] and other["t1"] < third["t0"]:
                for letter in other["r"]["inbox"]:
                    stays = letter in one["r"]["inbox"] and letter in third["r"]["inbox"]
                    if stays and self.consumed.get(letter["letter"], INF) > other["t1"]:
                        yield partial(other["r"]["inbox"].remove, letter)

    def _doubled_letter(self) -> Spots:
        return (partial(box.append, {**box[0], "letter": "1"}) for box in self._last_inboxes())

    def _post_twice(self) -> Spots:
        return self._twice([op for op in self._good("post") if not op["r"]["repeat"]])

    def _torn(self, name: str) -> Spots:
        slack = self.record.slack * (name == "moment")
        for op in self._good(name):
            states = op["w"]["states"]
            for key, state in states.items():
                if self.acked.get(state, INF) < op["t0"] - slack and self._lasts(key):
                    yield partial(states.update, {key: self._parent(state) or ""})

    def _doubled_in_backup(self) -> Spots:
        for op in self._good("backup"):
            letters = op["w"]["letters"]
            for body in letters:
                if body in self.acked and body in self.plain_letters:
                    yield partial(letters.append, body)

    def _idle_lost(self) -> Spots:
        for op in self._good("backup"):
            if count := op["w"]["ballast"]:
                yield partial(op["w"].update, ballast=count - 1)

    def _unfed(self) -> Spots:
        feed, gaps = self.record.feed, gaps_of(self.record.feed)

        def drop(state: str) -> None:
            feed[:] = [line for line in feed if line.get("state") != state]

        for op in self._good("write") if feed else []:
            sent = min(each["t0"] for each in self.attempts[op["q"]["state"]])
            if not any(c == op["k"][:3] and a <= op["t1"] and sent <= b for c, a, b in gaps):
                yield partial(drop, op["q"]["state"])

    def _swapped(self) -> Spots:
        feed = self.record.feed

        def swap(one: int, other: int) -> None:
            feed[one], feed[other] = feed[other], feed[one]

        copies = Counter((line.get("k"), line.get("order")) for line in feed)
        last: dict[str, int] = {}
        for index, line in enumerate(feed):
            if line["kind"] == "gap" and "until" not in line:
                return
            if line["kind"] == "write" and copies[line["k"], line["order"]] == 1:
                if line["k"] in last:
                    yield partial(swap, last[line["k"]], index)
                last[line["k"]] = index

    def _due_forgotten(self) -> Spots:
        return (partial(op["r"].pop, "dueAt") for op in self._good("look") if op["r"].get("dueAt"))

    def _offered_early(self) -> Spots:
        for op in self._good("due"):
            for offer in op["r"]["due"]:
                yield partial(offer.update, dueAt=int(1000 * (op["t1"] + 60)))

    def _never_offered(self) -> Spots:
        def withhold(name: str) -> None:
            for op in self._good("due"):
                op["r"]["due"] = [offer for offer in op["r"]["due"] if offer["id"] != name]

        for op in self._good("activate"):
            if op.get("final") and 0 < op["r"].get("dueAt", 0) < 1000 * (op["t0"] - 100):
                yield partial(withhold, op["k"][4:])

    def _reverted(self) -> Spots:
        last: dict[tuple[str, str], int] = {}
        for op in self._good("config"):
            if before := last.get((op["c"], op["h"])):
                yield partial(op["r"].update, version=before - 1)
            last[op["c"], op["h"]] = op["r"]["version"]

    def _revived(self) -> Spots:
        grant = {"epoch": str(1 << 62), "version": 0, "state": ""}
        for erase in self._good("erase"):
            for key in erase["ks"]:
                for op in self.by_key[key]:
                    if op.get("final") and op["op"] == "activate":
                        yield partial(op.update, r=grant)

    def _too_few_disks(self) -> Spots:
        for op in self._good("placed"):
            home = [host for host in op["hosts"] if host.startswith(op["home"])]
            yield partial(op.update, hosts=home[: op["replicas"] - 1])


_jobs: list[tuple[Record, Callable[[], object], str]] = []  # Forked workers inherit them.


def _breaches(job: int) -> int:
    record, plant, rule = _jobs[job]
    plant()
    return sum(len(found) for name, found in judge(record).broken.items() if name.startswith(rule))


def try_all(record: Record, spots: int) -> dict[str, list[bool]]:
    """By plant: whether it was caught, at each of so many spots. Each has a process of its own."""
    broken = judge(record).broken
    results: dict[str, list[bool]] = {}
    planned = []
    _jobs.clear()
    for name, (rule, way) in Plants(record).ways().items():
        results[name], found = [], list(way)
        before = sum(len(each) for broke, each in broken.items() if broke.startswith(rule))
        picks = {len(found) * (2 * i + 1) // (2 * spots) for i in range(spots) if found}
        for pick in sorted(picks):
            _jobs.append((record, found[pick], rule))
            planned.append((name, before))
    cores = len(os.sched_getaffinity(0))
    with multiprocessing.get_context("fork").Pool(cores, maxtasksperchild=1) as pool:
        counts = pool.map(_breaches, range(len(_jobs)), chunksize=1)
    for (name, before), after in zip(planned, counts, strict=True):
        results[name].append(after > before)
    return results
