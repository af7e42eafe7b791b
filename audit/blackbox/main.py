"""The command line."""

import argparse
import shutil
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path

from .judge import verdict
from .lab import Lab, LabError
from .record import Demand, Record
from .scenario import Scenario


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="audit/run",
        description="Runs 16 real hosts through faults, and prints a line for each promise.",
    )
    parser.add_argument("--seed", type=int, default=1, help="picks the faults (default 1)")
    parser.add_argument("--seconds", type=float, default=90, help="of the storm (default 90)")
    parser.add_argument("--tls", action="store_true", help="use certificates throughout")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="save the record and logs there")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))

    record = Record()
    with tempfile.TemporaryDirectory(prefix="tenure-audit-") as scratch:
        lab = Lab(Path(scratch).resolve() / "lab", options.tls)
        refusal = ""
        try:
            lab.up()
            Scenario(lab, record, options.seed).run(options.seconds)
        except LabError as failure:
            refusal = str(failure)
        finally:
            lab.down()
            if options.keep:
                _keep(lab, record, options.keep)

    record.demands.append(Demand("LAB_OBEYS", "the run ends", refusal))
    outcomes = Counter(call.outcome for call in record.calls).most_common()
    print(f"Seed {options.seed}: " + ", ".join(f"{count} {name}" for name, count in outcomes))
    lines, kept = verdict.report(record)
    print("\n".join(lines))
    return 0 if kept else 1


def _keep(lab: Lab, record: Record, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    record.save(folder)
    for log in lab.folder.glob("hosts/*/*/host.log"):
        shutil.copy(log, folder / f"{log.parts[-3]}-{log.parts[-2]}.log")
