"""More game servers than Python can play: `tenure load`, which checks its own answers."""

import json

from .api import Json
from .lab import LabError
from .stage import Stage


def preload(stage: Stage, workload: Json) -> None:
    _load(stage, workload, "--preload-only")


def play(stage: Stage, workload: Json, threads: int = 1) -> Json:
    """Gives the report's totals."""
    report = json.loads(_load(stage, workload, "--skip-preload", "--json", f"--threads={threads}"))
    total: Json = report["total"]
    stage.record.note(f"{total['grantedPerSecond']:.0f} grants a second, {total['incidents']}")
    stage.record.note(f"local activations: {total['waits']['local']}")
    stage.expect("LOAD_FINDS_NO_WRONG_ANSWER", not report["wrongAnswers"], report["wrongAnswers"])
    return total


def _load(stage: Stage, workload: Json, *options: str) -> str:
    file = stage.lab.folder.with_name("workload.json")
    file.write_text(json.dumps(workload))
    stage.record.note(f"load {options[0]}")
    done = stage.lab.tenure("load", str(file), "--dir", str(stage.lab.folder), *options)
    # It also exits 1 for a wrong answer, which its report then names.
    if done.returncode and not done.stdout.startswith("{"):
        raise LabError(f"load {options[0]}: {done.stderr[-600:]}")
    return done.stdout
