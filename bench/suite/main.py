"""Picks the sections, runs them one after another, and prints their figures."""

import argparse
import json
import os
import shutil
import signal
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from suite.bench import ROOT, Bench, Failed, Json, run, say
from suite.machine import Machine
from suite.sections import cycles

SECTIONS: dict[str, Callable[[Bench], Json]] = {
    "cycles": cycles.measure,
}


def main() -> int:
    options = _parser().parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    os.environ["JAVA_HOME"] = run([ROOT / "bin/find-jdk"]).strip()
    scratch = Path(tempfile.mkdtemp(prefix="tenure-bench-", dir=options.dir))
    java_home = Path(os.environ["JAVA_HOME"])
    bench = Bench(options.tree.resolve(), scratch, options.quick, Machine.here(), java_home)
    try:
        for name in options.only or SECTIONS:
            say(name)
            bench.figures[name] = SECTIONS[name](bench)
    except Failed as failure:
        say(str(failure))
        return 1
    print(json.dumps(bench.figures))
    shutil.rmtree(scratch)
    return 0


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="bench/run")
    parser.add_argument("--quick", action="store_true")
    parser.add_argument("--json", action="store_true")
    parser.add_argument("--only", type=lambda text: text.split(","))
    parser.add_argument("--tree", type=Path, default=ROOT)
    parser.add_argument("--dir", type=Path, default=Path("/var/tmp"))
    return parser
