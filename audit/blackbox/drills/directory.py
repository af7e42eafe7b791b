"""Names are entered in the directory while its keepers are upgraded, unplugged, added and retired.

Every name must then be found from a cluster that has never had its object.
"""

import json
import re
import time
from functools import partial
from pathlib import Path
from typing import ClassVar

from .. import disks, group, machines, power, states, steps, stock
from ..crew import Crew, together, until
from ..faults import restart
from ..lab import Host
from ..mail import MailSession
from ..record import Call, Record, now
from ..service import RECOVERY
from ..session import PASSING, held, path_of
from ..stage import Stage

FIRST, LEAVING, THIRD, LATE = "use", "usc", "can", "usw"
WAVE = 2500
PREFIXES = ("p", "player-", "#", "é" * 40, "x" * 150, "\U0001f600", "a/b c")
PACKING = 25  # Seconds in which keepers look for entries to pack.


class Directory(Stage):
    topology = group.plain(dict.fromkeys((FIRST, LEAVING, THIRD, LATE), 3)) | {
        "joined": [FIRST, LEAVING, THIRD],
        "shards": 2,
        "quota": "256MiB",
    }
    promises: ClassVar = {
        "A name has one object, wherever it is asked for": [
            "IMPORT_FINISHES",
            "NAME_IS_FOUND",
            "NAME_IS_NOT_MADE_AGAIN",
            "UNUSED_NAME_IS_ABSENT",
        ],
        "The directory keeps its marks of erasure": ["ERASURE_PROCEEDS", "ERASED_STAYS_ERASED"],
    }
    _erased: frozenset[str] = frozenset()  # An import leaves these alone, so no wave draws them.

    def play(self) -> None:
        lab, dice = self.lab, self.dice("names")
        self._cuts = self.dice("cuts")
        self._saved: dict[str, str] = {}
        self._import([FIRST, LEAVING, THIRD])
        lab.prefix = ["env", f"LD_PRELOAD={power.build(lab.folder)}"]
        for host in dice.sample(lab.hosts, len(lab.hosts)):
            power.watch(host.data)
            steps.upgrade(self, host)
        with Crew() as crew:
            crew.repeat(self._unplug_some, 2)
            self._import([FIRST, LEAVING, THIRD])
            time.sleep(PACKING)
        self._find_all(FIRST)

        backup = str(lab.folder.with_name("backup"))
        steps.require(self, lab.of(FIRST)[0], "backup", backup)
        erased = dice.sample(sorted(self._saved), 60)
        self._erase(erased)
        with Crew() as crew:
            crew.repeat(self._unplug_some, 2)
            self.change(partial(self.operators.add, FIRST, LATE))
            self._import([FIRST, THIRD])
            self.change(partial(self.operators.retire, FIRST, LEAVING))
            time.sleep(PACKING)
        self.await_handover("after the changes")
        lab.kill(lab.of(LEAVING))
        self._find_all(LATE)

        together(lab.start, lab.of(LEAVING))
        attempt = partial(lab.refusal, lab.of(FIRST)[0], "restore", backup, "--overwrite")
        self.service.demand("ERASURE_PROCEEDS", "restore", attempt, now() + RECOVERY)
        for look in together(partial(_look, steps.opened(self, LATE, record=Record())), erased):
            self.expect("ERASED_STAYS_ERASED", look.outcome == "NOT_FOUND", look)

    def _import(self, homes: list[str]) -> None:
        dice = self.dice(f"wave {len(self._saved)}")
        file = self.lab.folder.with_name(f"wave{len(self._saved)}.jsonl")
        with file.open("w") as lines:
            for _ in range(WAVE):
                name = f"{dice.choice(PREFIXES)}{dice.randrange(1 << dice.choice((12, 40)))}"
                key = f"inventory/{name}"
                if key not in self._saved and key not in self._erased:
                    self._saved[key] = states.fresh(16)
                    line = {"id": name, "state": states.encode(self._saved[key])}
                    print(json.dumps(line | {"home": dice.choice(homes)}), file=lines)

        def attempt() -> str:
            host = dice.choice(self.lab.of(FIRST))
            return self.lab.refusal(host, "import", "inventory", str(file))

        self.service.demand("IMPORT_FINISHES", file.name, attempt, now() + 4 * RECOVERY)

    def _unplug_some(self) -> None:
        """One host, or now and then all of its cluster."""
        hosts: list[Host] = [self._cuts.choice(self.lab.hosts)]
        if self._cuts.random() < 0.3:
            hosts = self.lab.of(hosts[0].cluster)
        for host in hosts:
            power.stall(host.data)
        time.sleep(0.05)
        self.lab.kill(hosts)
        for host in hosts:
            power.cut(host.data, self._cuts)
            power.watch(host.data)
        together(self.lab.start, hosts)
        time.sleep(3)

    def _erase(self, keys: list[str]) -> None:
        game = steps.opened(self, THIRD, record=Record())
        for number, key in enumerate(keys, 1):
            body = {"session": game.id, "request": number}
            url = self.lab.of(THIRD)[0].url
            answer = self.lab.game_server.call(url, "POST", path_of(key) + "/erase", body)
            self.expect("ERASURE_PROCEEDS", answer.ok, key, answer)
            del self._saved[key]
        self._erased |= set(keys)
        game.close()

    def _find_all(self, cluster: str) -> None:
        for host in self.lab.hosts:
            if not host.killed and host.cluster in self.operators.latest.clusters:
                until(partial(self.service.unmended, host), now() + RECOVERY)
        self.record.note(f"{self.lab.count('directory_rows_folded')} batches of rows were packed")
        game = steps.opened(self, cluster, record=Record())
        for look in together(partial(_look, game), self._saved):
            self.expect("NAME_IS_FOUND", look.state == self._saved[look.key], look)
        some = self.dice(cluster).sample(sorted(self._saved), 300)
        for look in together(partial(_look, game), [key + "!" for key in some]):
            self.expect("UNUSED_NAME_IS_ABSENT", look.outcome == "NOT_FOUND", look)

        def create(key: str) -> None:
            claim = steps.claim(game, key, RECOVERY, create=True)
            self.expect("NAME_IS_NOT_MADE_AGAIN", claim.state == self._saved[key], claim)
            game.do("release", held(claim))

        together(create, some)
        game.close()


class DamagedDirectory(Directory):
    """What two keepers of three have just packed is damaged, and then given up."""

    topology = group.plain(dict.fromkeys((FIRST, LEAVING, THIRD), 1), replicas=1) | {"shards": 2}
    promises: ClassVar = {
        "A damaged directory calls no name unused": [
            "DAMAGE_IS_MET",
            "NAME_IS_NOT_MADE_AGAIN",
            "NAME_IS_FOUND",
        ]
    }

    def play(self) -> None:
        lab, dice = self.lab, self.dice("damage")
        self._saved = {}
        for _ in range(2):
            self._import([THIRD])
        hosts = lab.of(FIRST) + lab.of(LEAVING)
        restart(lab, self.record, hosts)
        before = {file: file.read_bytes() for host in hosts for file in _logs(host)}
        time.sleep(PACKING + 5)
        # So that the last write, which parity would mend, is not among the damaged.
        packed = {file: file.read_bytes() for host in hosts for file in _logs(host)}
        for cluster in (FIRST, LEAVING):
            stock.lay(self, cluster, stock.names(cluster, 5, ["inventory"]))
        lab.kill(hosts)
        for file, data in packed.items():
            old = before.get(file, b"").ljust(len(data), bytes(1))
            # Each page's key has this mark, and so do some of the names in it.
            marks = [m.start() for m in re.finditer(rb"#", data) if not old[m.start()]]
            for at in dice.sample(marks, min(len(marks), 60)):
                disks.overwrite(file, at + dice.choice((0, 0, 40)), b"\xa5")
        together(lab.start, hosts)

        game = steps.opened(self, FIRST, record=Record())
        game.attempts = 1
        looks = together(game.look, self._saved)
        self.record.note(f"with the damage: {stock.outcomes(looks)}")
        for look in looks:
            right = look.state == self._saved[look.key] or look.outcome in PASSING
            self.expect("NAME_IS_NOT_MADE_AGAIN", right, look)
        refusals = []
        for _ in range(2):
            together(steps.opened(self, LEAVING, record=Record()).look, self._saved)
            for host in hosts:
                refusals.append(lab.refusal(host, "config", "give-up", host.cluster, "--force"))
            time.sleep(8)
        self.expect("DAMAGE_IS_MET", not all(refusals), *refusals)
        self._find_all(FIRST)


class LostDirectory(Directory):
    """After erasures, one keeper is put back and gives up its shards, and another is abandoned."""

    topology = group.plain(dict.fromkeys((FIRST, LEAVING, THIRD, LATE, "uks"), 1), replicas=1) | {
        "shards": 2,
        "settings": {"standing": "8s", "isolation-limit": "8s", "host-lease": "3s"},
    }
    one_group = False
    promises: ClassVar = {
        "A directory that has lost pages finds the rest, and keeps its erasures": [
            "RECOVERY_PROCEEDS",
            "NAME_IS_FOUND",
            "NAME_IS_NOT_MADE_AGAIN",
            "ERASED_STAYS_ERASED",
        ]
    }

    def play(self) -> None:
        lab, (older,), (sound,) = self.lab, self.lab.of(LEAVING), self.lab.of(FIRST)
        self._saved = {}
        self._import([LEAVING, THIRD])
        doomed = set(self._saved)
        time.sleep(PACKING)
        machines.snapshot([older])
        self._import([FIRST, LATE])
        backup = str(lab.folder.with_name("backup"))
        steps.require(self, sound, "backup", backup)
        erased = self.dice("erased").sample(sorted(self._saved), 120)
        self._erase(erased[:60])
        time.sleep(PACKING)
        self._erase(erased[60:])
        lab.kill([older, *lab.of(THIRD)])
        machines.put_back([older])
        lab.start(older)

        def obey(host: Host, *words: str) -> None:
            attempt = partial(lab.refusal, host, *words)
            self.service.demand("RECOVERY_PROCEEDS", " ".join(words), attempt, now() + 2 * RECOVERY)

        obey(sound, "config", "retire", THIRD, "--strand")
        obey(sound, "config", "abandon", THIRD)
        obey(older, "cluster", "recover", "--put-back")
        obey(older, "config", "give-up", LEAVING, "--force", "--wait")
        game = steps.opened(self, "uks", record=Record())
        for look in together(partial(_look, game), self._saved):
            right = look.state == self._saved[look.key]
            self.expect(
                "NAME_IS_FOUND", right or (look.key in doomed and look.outcome == "LOST"), look
            )
        obey(sound, "restore", backup, "--overwrite")
        for look in together(partial(_look, game), erased):
            self.expect("ERASED_STAYS_ERASED", look.outcome in ("NOT_FOUND", "LOST"), look)
        game = steps.opened(self, "uks", record=Record())
        for claim in together(partial(steps.claim, game, seconds=10, create=True), self._saved):
            self.expect("NAME_IS_NOT_MADE_AGAIN", claim.state == self._saved[claim.key], claim)
        game.close()


def _look(game: MailSession, key: str) -> Call:
    end = now() + RECOVERY
    while (look := game.look(key)).outcome in PASSING and now() < end:
        time.sleep(0.2)
    return look


def _logs(host: Host) -> list[Path]:
    return sorted((host.data / "files").glob("log-*"))
