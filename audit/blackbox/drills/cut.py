"""Backups outlast what follows their cut. Their files are judged, and a part of one is restored."""

import json
import subprocess
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import ClassVar

from .. import group, states, stock
from ..catalog import Shipment
from ..crew import Crew, together, until
from ..faults import restart
from ..record import Call, Export, Line, Record, Restoration, now
from ..service import HANDOVER, RECOVERY
from ..session import Session
from ..stage import Stage
from ..trader import Trader

CLUSTERS = ["use", "can", "deu"]
KINDS = ("inventory", "escrow", "mail")
OBJECTS = 12_000  # So that reading takes a while.
TRADERS = 16


class Cut(Stage):
    topology = group.plain({"use": 4, "can": 4, "deu": 3})
    promises: ClassVar = {
        "A cut outlasts crashes and handovers": [
            "CUT_OUTLASTS_FAULTS",
            "CUT_DURING_HANDOVER",
            "BACKUP_IS_ONE_CUT",
            "BACKUP_IS_GENUINE",
            "EACH_ITEM_ONCE",
            "EXPORTED_ONCE",
            "EXPORT_OMITS_NOTHING",
            "EXPORT_IS_GENUINE_AND_NEW",
        ],
        "A part of a backup is restored, and no more": [
            "RESTORE_NEEDS_CONSENT",
            "RESTORE_SUCCEEDS",
            "ONLY_THE_PART_IS_RESTORED",
        ],
    }

    def play(self) -> None:
        self._host, dice = self.lab.of("use")[0], self.dice("faults")
        bulk = stock.names("bulk", OBJECTS, ["inventory"])
        Shipment(self, bulk, ["can", "deu", "deu"]).deliver(self.lab.hosts, now() + HANDOVER)
        crash = partial(restart, self.lab, self.record)
        with Crew() as crew:
            traders = [
                Trader(self.lab, self.record, f"trader{n}", self.dice(f"{n}"), crew.stopping)
                for n in range(TRADERS)
            ]
            together(Trader.stock_up, traders)
            for trader in traders:
                crew.repeat(trader.step, 0.02)
            self._take(partial(crash, [self._host, dice.choice(self.lab.of("can"))]))
            self._take(partial(crash, self.lab.of("can")))
            self._take(partial(self.change, partial(self.operators.retire, "use", "deu", "can")))
            self.await_handover("of deu")
            self.change(partial(self.operators.add, "use", "deu"))
            self.await_handover("after adding deu")
            self.change(partial(self.operators.retire, "use", "can", "deu"))
            left = self._take(lambda: None) / "inventory,can.jsonl"
            self.expect("CUT_DURING_HANDOVER", left.exists() and left.stat().st_size, "it was over")
            folder = self._take(partial(crash, [dice.choice(self.lab.of("deu"))]))
            self.await_handover("of can")
        together(Trader.close, traders)
        self._restore_parts(folder, bulk[:20])

    def _take(self, meanwhile: Callable[[], object]) -> Path:
        """Making the cut may fail just after a fault. Nothing may once it is made."""
        deadline = now() + RECOVERY
        while True:
            start = now()
            folder = self.lab.folder.with_name(f"backup-{start:.3f}")
            line = self.lab.operators_line(self._host, "backup", str(folder))
            with subprocess.Popen(
                line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            ) as command:
                assert command.stdout
                said = ""
                while "The cut is made" not in said and (more := command.stdout.readline()):
                    said += more
                made, end = "The cut is made" in said, now()
                if made:
                    meanwhile()
                said += command.stdout.read()
            self.record.note(f"{folder.name}, cut by {end:.1f}: {said[-300:]!r}")
            if made or start > deadline:
                break
            time.sleep(1)
        self.expect("CUT_OUTLASTS_FAULTS", command.returncode == 0, said[-600:])
        if command.returncode == 0:
            self._enter(_lines(folder), start, end)
        return folder

    def _enter(self, lines: list[Line], start: float, end: float) -> None:
        for kind in KINDS:
            own = tuple(line for line in lines if line.key.startswith(f"{kind}/"))
            self.record.exports.append(Export(kind, start, end, own))
        traded = (line for line in lines if "/bulk-" not in line.key)
        shown = tuple(Call("backup", start, end, key=t.key, state=t.state) for t in traded)
        self.record.restorations.append(Restoration(start, end, shown, restored=False))

    def _restore_parts(self, folder: Path, bulk: list[str]) -> None:
        saved = {line.key: line.state for line in _lines(folder)}
        since = stock.lay(self, "use", stock.names("since", 4, KINDS))
        stock.lay(self, "deu", bulk[:15])
        stock.lay(self, "deu", bulk[15:], "delete")
        keys = {call.key for call in self.record.calls if call.op == "activate" and call.ok}
        listed = [*bulk[::2], *since[::2], *sorted(keys)[::7]]
        ids = folder.with_name("ids.txt")
        ids.write_text("".join(f"{key}\n" for key in sorted(set(listed))))
        mail = [key for key in keys if key.startswith("mail/")]
        expected = self._read(keys)
        for option, chosen in ((("--ids", str(ids)), listed), (("--class", "mail"), mail)):
            words = ("restore", str(folder), "--overwrite", *option)
            refusal = self.lab.refusal(self._host, *words)
            self.expect("RESTORE_NEEDS_CONSENT", "--force" in refusal, refusal)
            failure = self.lab.refusal(self._host, *words, "--force")
            self.expect("RESTORE_SUCCEEDS", not failure, failure)
            expected |= {key: saved.get(key, "NOT_FOUND") for key in chosen}
            for key, found in self._read(keys).items():
                right = found == expected[key]
                self.expect("ONLY_THE_PART_IS_RESTORED", right, key, found, "not", expected[key])

    def _read(self, keys: Iterable[str]) -> dict[str, str]:
        """A restore breaks the order of the record, so these calls are not in it."""
        found, deadline = {}, now() + RECOVERY

        def attempt(key: str) -> str:
            session = Session(self.lab, Record(), "use", "counter")
            call = session.open()
            if call.ok:
                call = session.activate(key)
            session.close()
            found[key] = call.state if call.ok else call.outcome
            return "" if call.ok or call.outcome == "NOT_FOUND" else str(call)

        together(lambda key: until(partial(attempt, key), deadline), keys)
        return found


def _lines(folder: Path) -> list[Line]:
    return [
        Line(f"{file.name.split(',')[0]}/{row['id']}", row["version"], states.decode(row["state"]))
        for file in folder.glob("*.jsonl")
        for row in map(json.loads, file.read_bytes().splitlines())
    ]
