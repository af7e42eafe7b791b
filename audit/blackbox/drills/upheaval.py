"""Several clusters meet a disaster at once, and operators say what is true, in any order.

The seed deals each cluster its fate. Game servers keep asking for half of the objects throughout.
"""

import math
import time
from collections import Counter
from typing import ClassVar

from .. import group, machines, steps, stock
from ..census import GONE, Census, Past
from ..crew import together
from ..judge.tally import grouped
from ..record import UNKNOWN, Call, now
from ..stage import Stage

CLUSTERS = ["use", "usc", "can"]
SOUND, PUT_BACK, RUINED, DESTROYED = "sound", "put back", "ruined", "destroyed"
STORIES = (
    (PUT_BACK, PUT_BACK, PUT_BACK),
    (PUT_BACK, RUINED, SOUND),
    (PUT_BACK, PUT_BACK, SOUND),
    (PUT_BACK, DESTROYED, SOUND),
    (PUT_BACK, SOUND, SOUND),
)
PATIENCE = 100  # Seconds for all of the operators' steps, and as long again for every answer.
SETTLED = ("OK", "LOST", "NOT_FOUND")

Step = tuple[str, ...]  # A cluster, and the words of a command.


class Upheaval(Stage):
    topology = group.plain(dict.fromkeys(CLUSTERS, 3), replicas=2) | {
        "shards": 6,
        "quota": "256MiB",
        "settings": {"standing": "8s", "isolation-limit": "8s", "host-lease": "3s"},
    }
    promises: ClassVar = {
        "Recovery ends": ["RECOVERY_PROCEEDS", "EVERY_OBJECT_IS_SETTLED"],
        "It undoes and loses only what it must": [
            "OLDER_ONLY_BY_CONSENT",
            "NEWEST_COPY_IS_KEPT",
            "ANSWER_STANDS",
        ],
        "It leaves one owner": ["EPOCHS_OUTRANK_THE_FORGOTTEN", "HELD_IS_REFUSED"],
    }
    one_group = False

    def play(self) -> None:
        census, dice = Census(self), self.dice("fates")
        clusters = dice.sample(CLUSTERS, len(CLUSTERS))
        self._fates = dict(zip(clusters, dice.choice(STORIES), strict=True))
        self._left = self._meeting(SOUND, PUT_BACK, RUINED)
        self._consent = math.inf
        self.record.note(f"fates: {self._fates}")
        with census.living(clusters, lambda _: True):
            time.sleep(10)
        with census.living(clusters, lambda dice: dice.random() < 0.3):
            time.sleep(2)
            self._snapshot = now()
            machines.snapshot([h for c in self._meeting(PUT_BACK) for h in self.lab.of(c)])
            time.sleep(3)
        with census.living(clusters, lambda dice: dice.random() < 0.5):
            time.sleep(7)
        time.sleep(3)

        todo = together(self._strike, clusters)
        with census.probed(self._left, census.keys[::2]):
            time.sleep(4)
            self._operate(todo)
            time.sleep(3)
        self._settle(census.keys)
        self._judge(census.pasts())

    def _meeting(self, *fates: str) -> list[str]:
        return [cluster for cluster, fate in self._fates.items() if fate in fates]

    def _strike(self, cluster: str) -> list[Step]:
        """Gives the operators' steps, in their order."""
        hosts, fate = self.lab.of(cluster), self._fates[cluster]
        recover = (cluster, "cluster", "recover")
        last = [(*recover, "--keep-older"), (cluster, "config", "give-up", cluster)]
        if fate == PUT_BACK:
            self.lab.kill(hosts)
            machines.put_back(hosts)
            time.sleep(1)
            together(self.lab.start, hosts)
            return [(*recover, "--put-back"), *last]
        if fate == RUINED:
            lost = self.dice(cluster).sample(hosts, 2)
            self.lab.kill(lost)
            names = ",".join(host.name for host in lost)
            rebuild = (*recover, "--rebuild", "--lose", names, "--switched-off", "--unchanged")
            return [rebuild, *last]
        if fate == DESTROYED:
            self.lab.switch_off(hosts)
            at = self._left[-1]
            retire = (at, "config", "retire", cluster, "--strand", "--force")
            return [retire, (at, "config", "abandon", cluster)]
        return []

    def _operate(self, todo: list[list[Step]]) -> None:
        dice, end = self.dice("order"), now() + PATIENCE
        refusals: dict[Step, str] = {}
        while any(todo) and now() < end:
            rest = dice.choice([rest for rest in todo if rest])
            said = self._say(*rest[0])
            if said != refusals.get(rest[0]):
                self.record.note(f"{' '.join(rest[0])}: {said[:400]!r}")
            refusals[rest[0]] = said
            if not said.startswith("exit"):
                rest.pop(0)
            time.sleep(dice.uniform(0.3, 1.5))
        self.expect("RECOVERY_PROCEEDS", not any(todo), todo)

    def _say(self, cluster: str, *words: str) -> str:
        """Runs a command, and adds what its refusal asks for."""
        running = [host for host in self.lab.of(cluster) if not host.killed]
        if "give-up" in words:
            time.sleep(3)
            if not self.lab.get(running[0], "/v1/repair").body.get("lostShards"):
                return "no shard is lost"
        if "--keep-older" in words:
            self._consent = min(self._consent, now())
        status, said = self.lab.operate(running[0], *words)
        if status and "--above-era" in said:
            status, said = self.lab.operate(running[0], *words, "--above-era", "20")
        if status and "--force" in said and "give-up" in words:
            status, said = self.lab.operate(running[0], *words, "--force")
        if status and self._meeting(DESTROYED) and "--keep-older" in words:
            self.lab.operate(running[0], "cluster", "recover", "--ignore-silent")
        if "--rebuild" in words and not status:
            steps.replace(self, [host for host in self.lab.of(cluster) if host.killed])
        return f"exit {status}: {said}" if status else said

    def _settle(self, keys: list[str]) -> None:
        """Every object gets an answer that will not pass, and then nobody else is granted it."""
        joined = self._left
        sessions = [steps.opened(self, cluster) for cluster in joined]
        end, answers = now() + PATIENCE, dict[str, Call]()
        while rest := [k for k in keys if k not in answers or answers[k].outcome not in SETTLED]:
            if now() > end:
                break
            claims = together(lambda key: self.dice(key).choice(sessions).activate(key), rest)
            answers |= zip(rest, claims, strict=True)
            if any("`tenure cluster recover --keep-older`" in claim.message for claim in claims):
                for cluster in joined:
                    self.record.note(self._say(cluster, "cluster", "recover", "--keep-older"))
            time.sleep(1)
        self.record.note(stock.outcomes(answers.values()))
        for answer in answers.values():
            self.expect("EVERY_OBJECT_IS_SETTLED", answer.outcome in SETTLED, answer)
        self.operators.watch(self.lab.of(joined[0])[0])
        self.await_handover("after the recovery")
        for rival in (steps.opened(self, cluster) for cluster in joined):
            for claim in together(rival.activate, [key for key in keys if key not in rest]):
                self.expect("HELD_IS_REFUSED", not claim.ok, answers[claim.key], claim)
            rival.close()
        together(lambda session: session.close(), sessions)

    def _judge(self, pasts: dict[str, Past]) -> None:
        claims = (c for c in self.record.calls if c.op == "activate" and c.outcome in SETTLED)
        fates = Counter[str]()
        for key, calls in grouped(sorted(claims, key=lambda c: c.end), lambda c: c.key).items():
            first, past = calls[0], pasts[key]
            for call in calls:
                self.expect("ANSWER_STANDS", call.ok == first.ok, first, call, past)
                outranks = not call.ok or call.epoch > past.epoch
                self.expect("EPOCHS_OUTRANK_THE_FORGOTTEN", outranks, call, past)
            fates[f"{key.split('/')[0]} {self._judge_fate(first, past)}"] += 1
            if first.ok:  # The other rules count from here.
                origin = Call(
                    "import", 0, 0, UNKNOWN, key, version=first.version, state=first.state
                )
                self.record.calls.append(origin)
        self.record.note(str(sorted(fates.items())))
        self.record.calls[:] = [call for call in self.record.calls if call.outcome != "LOST"]

    def _judge_fate(self, first: Call, past: Past) -> str:
        harmed = set(self._meeting(PUT_BACK, RUINED, DESTROYED))
        wiped = set(self._meeting(RUINED, DESTROYED))
        protected = first.key.startswith("escrow/")
        at_risk = past.homes(math.inf) & harmed and not (protected and len(harmed) == 1)
        if first.outcome == "LOST":
            # A snapshot that has it is a copy, unless it has gone on to where nothing is left.
            homes = past.homes(self._snapshot)
            copied = past.existed(self._snapshot) and not homes & wiped and len(homes) == 1
            deleted = GONE in past.states(math.inf)
            allowed = deleted or (at_risk and not copied)
            self.expect("LOST_ONLY_WITH_EVERY_COPY", allowed, first, past)
            return "lost" + " and deleted" * deleted
        shown = first.state if first.ok else GONE
        latest = shown in past.states(math.inf)
        consented = at_risk and first.end > self._consent
        self.expect("OLDER_ONLY_BY_CONSENT", latest or consented, first, past)
        kept = first.ok and shown in past.states(self._snapshot)
        self.expect("NEWEST_COPY_IS_KEPT", latest or kept, first, past)
        return "latest" if latest else "older"
