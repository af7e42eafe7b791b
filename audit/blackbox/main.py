"""The command line."""

import argparse
import shutil
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path

from .drills.abandon import Abandon
from .drills.full_disk import FullDisk
from .drills.handover import Handover
from .drills.log import Log
from .drills.recover import Recover
from .drills.roaming import Roaming
from .drills.shortage import Shortage
from .drills.stranger import Stranger
from .judge import verdict
from .lab import Lab, LabError
from .record import Demand, Record
from .scenario import Scenario
from .stage import Stage

PARTS: dict[str, type[Stage]] = {
    "main": Scenario,
    "roaming": Roaming,
    "handover": Handover,
    "shortage": Shortage,
    "log": Log,
    "full-disk": FullDisk,
    "stranger": Stranger,
    "abandon": Abandon,
    "recover": Recover,
}


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="audit/run",
        description="Runs real hosts through faults, and prints a line for each promise.",
    )
    parser.add_argument(
        "parts", nargs="*", metavar="PART", help=f"of {', '.join(PARTS)} (default all)"
    )
    parser.add_argument("--seed", type=int, default=1, help="picks the faults (default 1)")
    parser.add_argument("--seconds", type=float, default=90, help="of the storm (default 90)")
    parser.add_argument("--tls", action="store_true", help="use certificates throughout")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="save the record and logs there")
    options = parser.parse_args()
    if unknown := [part for part in options.parts if part not in PARTS]:
        parser.error(f"there is no part {unknown[0]}; choose from {', '.join(PARTS)}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    kept = [_run(part, options) for part in options.parts or PARTS]
    return 0 if all(kept) else 1


def _run(part: str, options: argparse.Namespace) -> bool:
    stage, record = PARTS[part], Record()
    record.note(f"part: {part}")
    with tempfile.TemporaryDirectory(prefix="tenure-audit-") as folder:
        scratch = Path(folder).resolve()
        lab = Lab(scratch / "lab", options.tls)
        refusal = ""
        try:
            lab.up(stage.topology)
            stage(lab, record, options.seed, options.seconds).run()
        except LabError as failure:
            refusal = str(failure)
        finally:
            lab.down()
            if options.keep:
                _keep(scratch, record, options.keep / part)

    record.demands.append(Demand("LAB_OBEYS", "the run ends", refusal))
    outcomes = Counter(call.outcome for call in record.calls).most_common()
    print(f"{part}, seed {options.seed}: " + ", ".join(f"{n} {name}" for name, n in outcomes))
    lines, kept = verdict.report(record, stage.promises)
    print("\n".join(lines), flush=True)
    return kept


def _keep(scratch: Path, record: Record, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    record.save(folder)
    for log in scratch.glob("*/hosts/*/*/host.log"):
        shutil.copy(log, folder / f"{log.parts[-5]}-{log.parts[-3]}-{log.parts[-2]}.log")
