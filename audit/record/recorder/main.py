"""The commands. Each exits 1 if a promise was broken, and 2 if it could not judge."""

import argparse
import asyncio
import json
import subprocess
import sys
import tempfile
import traceback
from collections import Counter, defaultdict
from pathlib import Path

from blackbox.lab import TENURE

from . import judge, load, plants
from .faults import LOCAL, OF_A_RACK, OF_SEVERAL, RETIREMENTS, WIDE
from .terms import parts, when

# Each part's least seconds of faults, the faults, and the clusters' sizes.
PARTS = {
    "storm": (
        150,
        [*LOCAL, *WIDE, "erase", "restore", "unsynced", "loops"],
        {"use": 4, "usc": 3, "usw": 3},
    ),
    "plain": (
        100,
        [
            *LOCAL,
            "freeze",
            "power",
            "classes",
            "rebuild",
            "retire",
            "darkretire",
            "restore",
            "unsynced",
            "loops",
            "unarchived",
        ],
        {"use": 4, "usc": 3, "usw": 3},
    ),
    "large": (
        120,
        [*LOCAL, *OF_SEVERAL, "unsynced", "loops", "unarchived"],
        {"use": 48, "usc": 3, "usw": 3},
    ),
    "cells": (
        240,
        ["kill", "pause", "cut", "lodge", "wipe", *OF_SEVERAL, "unsynced", "unarchived"],
        {"use": 30, "usc": 3, "usw": 3},
    ),
    "racks": (
        240,
        ["pause", "rack", *OF_A_RACK, "unsynced", "unarchived"],
        {"use": 48, "usc": 3, "usw": 3},
    ),
    "strain": (
        150,
        [
            *["kill", "slow", "lodge", "drain", "rack", *OF_A_RACK, *RETIREMENTS],
            *["crowd", "throttle", "ballast", "restore", "unsynced", "loops", "unarchived"],
        ],
        {"use": 12, "usc": 3, "usw": 3},
    ),
    "losses": (
        35,
        ["kill", "pause", "abandon", "putback", "loops"],
        {"use": 1, "usc": 1, "usw": 1, "can": 1, "uks": 1},
    ),
    "clocks": (
        35,
        ["kill", "pause", "cut", "giveup", "retire", "skew", "archiver", "loops"],
        {"use": 3, "usc": 3, "usw": 3},
    ),
}
ISOLATED = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
KEPT, BROKEN, NOT_JUDGED = range(3)


def check(out: Path, every_rule: bool = False) -> int:
    record = judge.read(out)
    tally = judge.judge(record)
    counts = {rule: [tried, len(tally.broken.get(rule, []))] for rule, tried in tally.tried.items()}
    (out / "counts.json").write_text(json.dumps(counts, indent=1))
    ops = [op for op in record.ops if op["op"] != "event"]
    good = Counter(op["op"] for op in ops if not op.get("r", {}).get("error") and not op.get("rc"))
    print(f"{out.name}: {sum('q' in op for op in ops)} calls, {len(counts)} rules tried")
    print("  succeeded", dict(good))
    print("  events", dict(Counter(op["what"] for op in record.named("event"))))
    for rule, (tried, broke) in sorted(counts.items()):
        if broke or every_rule:
            print(f"{'BROKEN' if broke else 'kept  '} {broke}/{tried} {rule}")
        for proof in tally.broken.get(rule, [])[:3]:
            print("      ", str(proof)[:900])
    if why := record.unjudged():
        print(f"not judged: {why}; see {out}.log")
    return BROKEN if tally.broken else NOT_JUDGED if why else KEPT


def spoil(outs: list[Path], spots: int, demand_all: bool) -> int:
    results: defaultdict[str, list[bool]] = defaultdict(list)
    for out in outs:
        for name, caught in plants.try_all(judge.read(out), spots).items():
            results[name] += caught
    for name, caught in results.items():
        word = "UNTRIED" if not caught else "caught" if all(caught) else "MISSED"
        print(f"{word:7} {sum(caught)}/{len(caught)} {name}")
    sound = all(all(caught) and (caught or not demand_all) for caught in results.values())
    return KEPT if sound else NOT_JUDGED


def run(seed: int, names: list[str], older: Path | None) -> int:
    subprocess.run([TENURE, "history", "--help"], stdout=subprocess.DEVNULL, check=True)
    subprocess.run([TENURE, "prepare"], check=True)
    folder = Path(tempfile.mkdtemp(prefix="record-"))
    print(f"seed {seed}; records and logs are in {folder}")
    verdicts = []
    for name in names:
        line = [*ISOLATED, sys.executable, "-m", "recorder", "load", name, str(seed)]
        line += [str(folder / name), *([f"--older={older}"] if older else [])]
        with (folder / f"{name}.log").open("w") as log:
            if subprocess.run(line, stdout=log, stderr=log, check=False).returncode:
                print(f"not judged: the load failed; see {log.name}")
                verdicts.append(NOT_JUDGED)
        verdicts.append(check(folder / name))
    verdicts.append(spoil([folder / name for name in names], 1, set(names) == set(PARTS)))
    verdict = BROKEN if BROKEN in verdicts else max(verdicts)
    words = ["kept: every rule held", "BROKEN: see above", "not judged: see above"]
    print(words[verdict])
    return verdict


def show(out: Path, start: float, end: float, names: list[str]) -> None:
    record = judge.read(out)
    rows = [(when(each["time"]), f"FEED {each}") for each in record.feed if each.get("k") in names]
    for op in record.ops:
        if op["op"] == "event":
            rows.append((op["t0"], f"** {op['what']} {op.get('c', '')} {op.get('h', '')}"))
        elif "q" in op and {op.get("k"), op.get("s"), *dict(parts(op))} & set(names):
            what = f"{op['op']}{' late' * ('late' in op)} {op.get('k', '')} {op['c']}/{op['h']}"
            rows.append((op["t0"], f"{op['t1'] % 1e4:.3f} {what} {op['q']} -> {op['r']}"))
    for at, row in sorted(rows):
        if start <= at % 1e4 <= end:
            print(f"{at % 1e4:.3f}", row.replace("'", "")[:700])


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="run", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    each = commands.add_parser("all", help="the default: run the parts, and judge them")
    each.add_argument("seed", type=int, nargs="?", default=1)
    each.add_argument("--part", choices=PARTS, action="append")
    each.add_argument(
        "--older", type=Path, help="begin on this release, and upgrade amid the faults"
    )
    each = commands.add_parser("load", help="only record one part, in the present network")
    each.add_argument("part", choices=PARTS)
    each.add_argument("seed", type=int)
    each.add_argument("out", type=Path)
    each.add_argument("--older", type=Path)
    each = commands.add_parser("check", help="judge a record, with a line for each rule")
    each.add_argument("out", type=Path)
    each = commands.add_parser("spoil", help="plant wrong answers in a record")
    each.add_argument("out", type=Path)
    each.add_argument("--spots", type=int, default=3)
    each = commands.add_parser("show", help="print the calls of some objects or sessions")
    each.add_argument("out", type=Path)
    each.add_argument("start", type=float, help="in seconds, as in the part's log")
    each.add_argument("end", type=float)
    each.add_argument("names", nargs="+")
    return parser


def main() -> int:
    words = sys.argv[1:]
    if not words or words[0].isdigit() or words[0].startswith(("--part", "--older")):
        words.insert(0, "all")
    asked = _parser().parse_args(words)
    try:
        if asked.command == "all":
            return run(asked.seed, asked.part or list(PARTS), asked.older)
        if asked.command == "check":
            return check(asked.out, every_rule=True)
        if asked.command == "spoil":
            return spoil([asked.out], asked.spots, demand_all=False)
        if asked.command == "show":
            show(asked.out, asked.start, asked.end, asked.names)
        else:
            asyncio.run(
                load.record(asked.out.resolve(), asked.seed, *PARTS[asked.part], asked.older)
            )
    except Exception:  # Python's own status would be 1, which says that a promise was broken.
        traceback.print_exc()
        return NOT_JUDGED
    return KEPT
