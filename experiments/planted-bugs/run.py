#!/usr/bin/env python3
"""Plants each bug of bugs/ in a copy of its class, and shows what catches it.

A bug that names a test must fail that test. Any other must fail a seed that passes without it.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterator
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
SOURCES = ROOT / "core/src/main/java/io/tenure/core"
JAR = ROOT / "target/run/tenure.jar"
TOOLS = ROOT / "target/planted-bugs"
JDK = Path(subprocess.check_output([ROOT / "bin/find-jdk"], text=True).strip())
JAVA = [str(JDK / "bin/java"), "-XX:+UseParallelGC", "-Xmx4g"]


def build() -> None:
    """Builds the product and its tests, and fetches what runs a test outside Maven."""
    subprocess.run([ROOT / "bin/tenure", "--help"], stdout=subprocess.DEVNULL, check=True)
    pom = (ROOT / "pom.xml").read_text()
    junit, assertj, pioneer = (
        re.findall(rf"{name}</artifactId>\s*<version>([^<]+)", pom)[0]
        for name in ("junit-bom", "assertj-core", "junit-pioneer")
    )
    copy = ["-N", "dependency:copy", f"-DoutputDirectory={TOOLS}", "-Dmdep.stripVersion"]
    for goal in (
        ["-pl", "sim", "-am", "test-compile"],
        [*copy, f"-Dartifact=org.junit.platform:junit-platform-console-standalone:{junit}"],
        [*copy, f"-Dartifact=org.assertj:assertj-core:{assertj}"],
        [*copy, f"-Dartifact=org.junit-pioneer:junit-pioneer:{pioneer}"],
    ):
        env = os.environ | {"JAVA_HOME": str(JDK)}
        subprocess.run(["mvn", "-q", "-B", *goal], cwd=ROOT, env=env, check=True)


def plant(edits: list[dict[str, str]], folder: Path) -> bool:
    """False if the code has changed so that the edits no longer fit."""
    for edit in edits:
        copy = folder / Path(edit["file"]).name
        text = (copy if copy.exists() else SOURCES / edit["file"]).read_text()
        parts = re.split(r"\s*".join(map(re.escape, edit["old"].split())), text)
        if len(parts) != 2:
            return False
        copy.write_text(edit["new"].join(parts))
    javac = [JDK / "bin/javac", "-proc:none", "-cp", JAR, "-d", folder, *folder.glob("*.java")]
    return subprocess.run(list(map(str, javac)), check=False).returncode == 0


def fails(test: str, first: Path) -> bool:
    """Runs the methods of a class whose names start as given: `objects.MoveTest#aName`."""
    owner, method = test.split("#")
    path = [first, ROOT / "sim/target/test-classes", JAR, TOOLS / "*"]
    command = [*JAVA, "-cp", os.pathsep.join(map(str, path))]
    command += ["org.junit.platform.console.ConsoleLauncher", "execute", "--fail-if-no-tests"]
    command += [f"--select-class=io.tenure.sim.{owner}", f"--include-methodname=.*#{method}.*"]
    status = subprocess.run(command, capture_output=True, check=False).returncode
    if status > 1:
        sys.exit(f"there is no test {test}")
    return status == 1


def failing_seeds(first: Path, seeds: str, threads: int) -> Iterator[tuple[str, str]]:
    """Each failing seed with its invariant, as the sweep finds them."""
    command = [*JAVA, "-cp", f"{first}{os.pathsep}{JAR}", "io.tenure.cli.Main", "simulate"]
    command += ["--seeds", seeds, "--threads", str(threads)]
    with subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    ) as sweep:
        try:
            for line in sweep.stderr or []:
                if failed := re.match(r"seed (\d+) failed: ([^:]+)", line):
                    yield failed[1], failed[2]
        finally:
            sweep.kill()


def catcher(test: str | None, planted: Path, seeds: int, threads: int) -> str | None:
    """What fails with the bug and passes without it."""
    if test:
        return test if fails(test, planted) and not fails(test, JAR) else None
    for seed, invariant in failing_seeds(planted, f"1..{seeds}", threads):
        if not list(failing_seeds(JAR, f"{seed}..{seed}", 1)):
            return f"seed {seed}: {invariant}"
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant; all by default")
    parser.add_argument("--seeds", type=int, default=1000, help="the most to try for each")
    parser.add_argument("--threads", type=int, default=4)
    options = parser.parse_args()
    bugs = tomllib.loads("".join(file.read_text() for file in sorted(HERE.glob("bugs/*.toml"))))
    if unknown := set(options.names) - set(bugs):
        parser.error(f"bugs/ has no {', '.join(sorted(unknown))}")
    build()
    missed = 0
    for name in options.names or bugs:
        with tempfile.TemporaryDirectory() as folder:
            fits = plant(bugs[name]["edits"], Path(folder))
            test = bugs[name].get("test")
            caught = catcher(test, Path(folder), options.seeds, options.threads) if fits else None
        missed += caught is None
        print(f"{name:38} {caught or ('MISSED' if fits else 'OUT OF DATE')}", flush=True)
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
