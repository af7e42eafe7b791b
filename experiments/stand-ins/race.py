#!/usr/bin/env python3
"""Races four builds in the simulator: race.py PATCHED_CHECKOUT [FAULT...]."""

import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

FAULTS = "calm late disk stalls starved tenth rare-pauses many-pauses slow-syncs killed silent"
COLUMNS = "p99-first-5s p99-from-2s p99.9 longest packets syncs copies shards-changed refused"
# The close race is between the builds with a judge, so they get the median of all three.
SEEDS = (1, 2, 3)

# A class of the shard layer, some of its text, and what replaces that.
NO_JUDGE = ("health/Quarantine.java", "well(name) && (hasRoom", "false && (hasRoom")
NO_STAND_INS = ("terms/StandIns.java", "term.getMembersCount() < 2", "true")
BUILDS = {
    "neither": [NO_JUDGE, NO_STAND_INS],
    "judge": [NO_STAND_INS],
    "stand-ins": [NO_JUDGE],
    "both": [],
}


def run(*words: object) -> str:
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True).stdout


def main() -> None:
    tree = Path(sys.argv[1]).resolve()
    run(tree / "bin/tenure", "--help")
    jdk = Path(run(tree / "bin/find-jdk").strip()) / "bin"
    jar = tree / "target/run/tenure.jar"
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(4) as pool:
        for build, edits in BUILDS.items():
            folder = Path(scratch, build)
            folder.mkdir()
            for name, old, new in edits:
                source = tree / "core/src/main/java/io/tenure/core/shard" / name
                assert old in source.read_text(), name
                (folder / source.name).write_text(source.read_text().replace(old, new))
            race = Path(__file__).with_name("Race.java")
            run(jdk / "javac", "-cp", jar, "-d", folder, race, *folder.glob("*.java"))
        java = (jdk / "java", "-XX:+UseSerialGC", "-XX:CICompilerCount=2", "-Xmx4g", "-cp")
        runs = {
            (fault, build): [
                pool.submit(run, *java, f"{scratch}/{build}:{jar}", "Race", fault, seed)
                for seed in (SEEDS[:1] if NO_JUDGE in BUILDS[build] else SEEDS)
            ]
            for fault in sys.argv[2:] or FAULTS.split()
            for build in BUILDS
        }
        print("fault build", COLUMNS)
        for names, results in runs.items():
            rows = [map(float, each.result().splitlines()[-1].split()) for each in results]
            print(
                *names, *(f"{median(column):g}" for column in zip(*rows, strict=True)), flush=True
            )


if __name__ == "__main__":
    main()
