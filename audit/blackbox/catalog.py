"""Import and export, by the commands."""

import json
import random
import re
from dataclasses import replace
from functools import partial
from pathlib import Path
from uuid import uuid4

from . import states
from .lab import Host
from .record import OK, UNKNOWN, Call, Export, Line, now
from .service import RECOVERY
from .stage import Stage


class Shipment:
    """A file to import: a fresh state for each key, all of one class."""

    def __init__(self, stage: Stage, keys: list[str], homes: list[str]) -> None:
        dice = random.Random(keys[0])
        self._stage = stage
        self._kind = keys[0].split("/")[0]
        self._resume = "1"
        self._began = now()
        self._lines = [
            Line(key, dice.randint(1, 9), states.fresh(dice.choice((16, 200, 1024, 5000))))
            for key in keys
        ]
        self.file = _new_file(stage)
        with self.file.open("w") as file:
            for line in self._lines:
                row = {"id": line.key.split("/", 1)[1], "state": states.encode(line.state)}
                print(
                    json.dumps(row | {"version": line.version, "home": dice.choice(homes)}),
                    file=file,
                )

    def run(self, host: Host, *options: str) -> tuple[int, str]:
        return self._stage.lab.operate(host, "import", self._kind, str(self.file), *options)

    def resume(self, host: Host, rate: int = 100_000) -> str:
        """Goes on from the line that the last run named, and says why it stopped, if it did."""
        status, said = self.run(host, "--from-line", self._resume, "--rate", str(rate))
        self._stage.record.note(f"import at {host} from line {self._resume}: {said[-200:]!r}")
        self._resume = [self._resume, *re.findall(r"--from-line[ =](\d+)", said)][-1]
        return said[-600:] if status else ""

    def deliver(self, hosts: list[Host], deadline: float) -> None:
        """Resumes until a run succeeds. Every line must then be there, the skipped ones too."""
        done = self._stage.service.demand(
            "IMPORT_FINISHES", self._kind, lambda: self.resume(random.choice(hosts)), deadline
        )
        self.enter(done)

    def enter(self, whole: bool) -> None:
        """Into the record: as loaded, or else as lines that may have been."""
        call = Call("import", self._began, now(), OK if whole else UNKNOWN)
        self._stage.record.calls.extend(
            replace(call, key=line.key, version=line.version, state=line.state)
            for line in self._lines
        )


def export(stage: Stage, host: Host, kind: str) -> str:
    """Records what was exported, or says why nothing was."""
    file, start = _new_file(stage), now()
    status, said = stage.lab.operate(host, "export", kind, str(file))
    stage.expect("ONLY_A_WHOLE_EXPORT_IS_NAMED", file.exists() == (status == 0), status, said)
    if status == 0 and file.exists():
        end, rows = now(), map(json.loads, file.read_bytes().splitlines())
        lines = (Line(f"{kind}/{r['id']}", r["version"], states.decode(r["state"])) for r in rows)
        stage.record.exports.append(Export(kind, start, end, tuple(lines)))
    for written in file.parent.glob(f"{file.name}*"):
        written.unlink()
    return said[-600:] if status else ""


def export_everything(stage: Stage) -> None:
    for kind in ("inventory", "escrow"):
        attempt = partial(export, stage, random.choice(stage.lab.hosts), kind)
        stage.service.demand("EXPORT_FINISHES", kind, attempt, now() + RECOVERY)


def _new_file(stage: Stage) -> Path:
    return stage.lab.folder.with_name(f"{uuid4()}.jsonl")
