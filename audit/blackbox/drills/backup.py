"""Backups are taken during trades, changes and faults. Each is restored, and the items counted."""

import shutil
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import ClassVar

from .. import group, stock
from ..crew import Crew, together, until
from ..faults import restart, terminate
from ..record import Call, Record, Restoration, now
from ..service import RECOVERY
from ..session import Session, held
from ..stage import Stage
from ..trader import Trader

CLUSTERS = ("use", "can", "deu")
TRADERS = 16


@dataclass(frozen=True)
class Taken:
    folder: Path
    start: float
    end: float


class Backup(Stage):
    topology = group.plain({"use": 4, "can": 3, "deu": 3})
    promises: ClassVar = {
        "A backup is one cut": [
            "BACKUP_SUCCEEDS",
            "BACKUP_IS_ONE_CUT",
            "BACKUP_IS_GENUINE",
            "DARKNESS_FAILS_A_BACKUP",
            "NO_EVICTION",
        ],
        "A restore keeps the count of items": [
            "RESTORE_NEEDS_CONSENT",
            "DAMAGED_BACKUP_IS_REFUSED",
            "HALF_A_RESTORE_SERVES_NOBODY",
            "RESTORE_SUCCEEDS",
            "EACH_ITEM_ONCE",
            "RESTORED_ONLY_RISES",
            "RESTORE_FENCES_OWNERS",
            "FULL_SERVICE",
        ],
    }

    def play(self) -> None:
        self._host, self._taken = self.lab.of("use")[0], list[Taken]()
        with Crew() as crew:
            traders = [
                Trader(self.lab, self.record, f"trader{n}", self.dice(f"{n}"), crew.stopping)
                for n in range(TRADERS)
            ]
            together(Trader.stock_up, traders)
            for trader in traders:
                crew.repeat(trader.step, 0.02)
            for resident in self.residents.values():
                crew.repeat(resident.step, 0.05)
            self._take_backups()
        together(Trader.close, traders)
        together(Session.close, [resident.session for resident in self.residents.values()])
        stock.lay(self, "can", stock.names("since", 10))
        refusal = self.lab.refusal(self._host, "restore", str(self._taken[0].folder))
        self.expect("RESTORE_NEEDS_CONSENT", "--overwrite" in refusal, refusal)
        self._offer_damaged(self._taken[0].folder)
        for n, taken in enumerate(self.dice("order").sample(self._taken, len(self._taken))):
            self._restore(taken, interrupted=n == 1)

    def _take_backups(self) -> None:
        with self.steady("backup", CLUSTERS):
            for _ in range(2):
                failure = self._take()
                self.expect("BACKUP_SUCCEEDS", not failure, failure)
        dice, others = self.dice("faults"), self.lab.hosts[1:]
        faults: list[Callable[[], object]] = [
            partial(restart, self.lab, self.record, [dice.choice(others)]),
            partial(self._bounce, dice.randrange(1, 4)),
            partial(self.change, partial(self.operators.retire, "use", "deu")),
            partial(self.change, partial(self.operators.add, "use", "deu")),
        ]
        for fault in faults:
            # It may fail, but one that succeeds is judged like any other.
            with Crew() as crew:
                crew.repeat(self._take, 60)
                time.sleep(dice.uniform(0.5, 2.5))
                fault()
        self.await_handover("before the cut")
        self.lab.command("cut", "deu", "use,can")
        failure = self._take()
        self.expect("DARKNESS_FAILS_A_BACKUP", "deu" in failure, failure)
        self.lab.command("heal")
        self.service.demand("BACKUP_SUCCEEDS", "after healing", self._take, now() + RECOVERY)

    def _bounce(self, number: int) -> None:
        host = self.lab.of("use")[number]
        terminate(self.lab, self.record, [host])
        self.lab.start(host)

    def _take(self) -> str:
        start = now()
        folder = self.lab.folder.with_name(f"backup-{start:.3f}")
        failure = self.lab.refusal(self._host, "backup", str(folder))
        self.record.note(f"{folder.name}: {failure[-300:] or 'taken'}")
        if not failure:
            self._taken.append(Taken(folder, start, now()))
        return failure

    def _offer_damaged(self, folder: Path) -> None:
        """It has lost one object, and every line that is left is sound."""
        copy = shutil.copytree(folder, folder.with_name("damaged"))
        file = max(copy.glob("*.jsonl"), key=lambda file: file.stat().st_size)
        file.write_text("".join(file.read_text().splitlines(keepends=True)[1:]))
        before = self.operators.latest
        refusal = self.lab.refusal(self._host, "restore", str(copy), "--overwrite")
        self.expect(
            "DAMAGED_BACKUP_IS_REFUSED", refusal and self.operators.latest == before, refusal
        )

    def _restore(self, taken: Taken, interrupted: bool) -> None:
        """A restore breaks the order of the record, so the calls around it have their own."""
        owner = Session(self.lab, Record(), "deu", "owner")
        until(lambda: owner.open().message, now() + RECOVERY)
        grant = owner.activate("inventory/fenced", create=True)
        words = ("restore", str(taken.folder), "--overwrite")
        if interrupted:
            self._interrupt(*words)
        failure = self.lab.refusal(self._host, *words)
        self.record.note(f"restore {taken.folder.name}: {failure[-300:] or 'done'}")
        self.expect("RESTORE_SUCCEEDS", not failure, failure)
        write = owner.save(held(grant))
        self.expect("RESTORE_FENCES_OWNERS", grant.ok and not write.ok, grant, write)
        owner.close()
        grants: list[Call] = []
        keys = {call.key for call in self.record.calls if call.op == "activate" and call.ok}
        together(partial(self._read, grants, now() + RECOVERY), keys)
        self.record.restorations.append(Restoration(taken.start, taken.end, tuple(grants)))

    def _interrupt(self, *words: str) -> None:
        """The command dies between rewriting and deleting, and a whole cluster crashes."""
        line = self.lab.operators_line(self._host, *words)
        with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as command:
            assert command.stdout
            any(b"Deleting" in said for said in command.stdout)
            command.kill()
        restart(self.lab, self.record, self.lab.of("can"))
        for cluster in CLUSTERS * 10:
            time.sleep(0.3)
            call = Session(self.lab, Record(), cluster, "early").open()
            self.expect("HALF_A_RESTORE_SERVES_NOBODY", not call.ok, call)

    def _read(self, grants: list[Call], deadline: float, key: str) -> None:
        def attempt() -> str:
            session = Session(self.lab, Record(), self.dice(key).choice(CLUSTERS), "counter")
            call = session.open()
            if call.ok:
                call = session.activate(key)
            session.close()
            grants.extend([call] * call.ok)
            return "" if call.ok or call.outcome == "NOT_FOUND" else str(call)

        self.service.demand("FULL_SERVICE", key, attempt, deadline)
