"""Picks the sections, runs them one after another, and prints their figures."""

import argparse
import json
import os
import shutil
import signal
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from suite.bench import ROOT, Bench, Failed, Json, run, say
from suite.catalog import QUICK, SECTIONS, headlines
from suite.machine import Machine


def main() -> int:
    options = _parser().parse_args()
    # Ending by an exception lets each section stop its hosts.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        bench = _prepare(options)
    except Failed as failure:
        say(str(failure))
        return 1
    failed = []
    for name in options.only or (QUICK if options.quick else SECTIONS):
        say(f"{name}: {SECTIONS[name].__doc__}")
        try:
            bench.figures[name] = SECTIONS[name](bench)
        except (Failed, OSError) as failure:
            say(f"{name} FAILED: {failure}")
            failed.append(name)
    machine = bench.machine
    results = headlines(bench.figures) | bench.figures
    results["machine"] = (
        f"{machine.processor}, {len(machine.cores)} cores, {machine.memory_mib} MiB"
    )
    results = json.loads(json.dumps(results), parse_float=lambda text: float(f"{float(text):.4g}"))
    print(json.dumps(results) if options.json else "\n".join(_lines(results, "")))
    if failed:
        say(f"no figures from {', '.join(failed)}; the logs are in {bench.scratch}")
        return 1
    shutil.rmtree(bench.scratch)
    return 0


def _prepare(options: argparse.Namespace) -> Bench:
    java_home = run([ROOT / "bin/find-jdk"]).strip()
    os.environ["JAVA_HOME"] = java_home
    scratch = Path(tempfile.mkdtemp(prefix="tenure-bench-", dir=options.dir.resolve()))
    tree = options.tree.resolve()
    if options.patch:
        tree = shutil.copytree(
            tree, scratch / "tree", ignore=shutil.ignore_patterns("target", ".git")
        )
        run(["patch", "--directory", tree, "--strip", 1, "--input", options.patch.resolve()])
    say("building")
    for each in {ROOT, tree}:
        run([each / "bin/tenure", "--help"])
    return Bench(tree, scratch, options.quick, Machine.here(), Path(java_home))


def _lines(figures: Json, indent: str) -> Iterator[str]:
    for name, value in figures.items():
        if isinstance(value, dict):
            yield indent + name
            yield from _lines(value, indent + "  ")
        else:
            yield f"{indent + name:36} {f'{value:g}' if isinstance(value, float) else value}"


def _sections(text: str) -> list[str]:
    """A name that ends in a dash stands for all that start so."""
    names = []
    for word in text.split(","):
        family = [name for name in SECTIONS if word.endswith("-") and name.startswith(word)]
        names += family or [word]
    for name in names:
        if name not in SECTIONS:
            raise argparse.ArgumentTypeError(f"'{name}' is not one of {', '.join(SECTIONS)}")
    return names


def _folder(text: str) -> Path:
    if not Path(text).is_dir():
        raise argparse.ArgumentTypeError(f"{text} is not a folder")
    return Path(text)


def _parser() -> argparse.ArgumentParser:
    sections = "\n".join(f"  {name:16} {section.__doc__}" for name, section in SECTIONS.items())
    parser = argparse.ArgumentParser(
        prog="bench/run",
        description="Measures Tenure on real hosts, on Linux. A wrong answer makes it exit 1.",
        epilog=f"sections:\n{sections}",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("--quick", action="store_true", help=f"shorter runs, and by default {', '.join(QUICK)}")
    add("--json", action="store_true", help="print one line of JSON")
    add("--only", type=_sections, metavar="SECTION,...", help="just these; `sick-` is all of those")
    add("--tree", type=_folder, default=ROOT, help="measure another checkout's product")
    add("--patch", type=Path, help="measure a copy of the product with this patch applied")
    add("--dir", type=_folder, default="/var/tmp", help="on the disk to measure; needs 20 GB")
    return parser
