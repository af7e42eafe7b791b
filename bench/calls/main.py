"""Measures and checks a game's calls through each client, on real hosts.

First run `bin/tenure prepare`, `mvn test-compile`, `native/csharp/check`, and
`cmake -S native -B native/target/release -DTENURE_TESTS=ON` and its build of `adapter`.
"""

import argparse
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

from calls import together
from calls.clients import LANGUAGES, ROOT, connect

CLASSES = "classes: {inventory: {survive: rack}, wallet: {survive: rack}}\n"
ONE_REGION = "clusters: {use: {hosts: 3}}\njoined: [use]\n" + CLASSES
THREE_REGIONS = (
    "clusters: {use: {hosts: 3}, deu: {hosts: 3}, jpn: {hosts: 3}}\n"
    "joined: [use, deu, jpn]\nrtt: azure\nshards: 4\n" + CLASSES
)


@contextmanager
def lab_of(topology: str) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as folder:
        file, lab = Path(folder, "lab.yaml"), Path(folder, "lab")
        file.write_text(topology)
        tenure = [str(ROOT / "bin/tenure"), "lab"]
        try:
            subprocess.run([*tenure, "up", file, "--dir", lab], check=True, capture_output=True)
            yield lab
        finally:
            subprocess.run([*tenure, "down", "--dir", lab], check=False, capture_output=True)


def joint_claims(languages: list[str]) -> None:
    with lab_of(ONE_REGION) as lab:
        for language in languages:
            with ExitStack() as stack:
                pair = [stack.enter_context(closing(connect(language, lab, "use"))) for _ in "ab"]
                for how in ("take", "wait"):
                    print(f"{language}, rivals that {how}: {together.rivals(pair, how, 500)}")
                for objects, size, rounds in ((5, 100, 500), (5, 200_000, 100), (100, 100, 10)):
                    result = together.uncontended(pair[0], objects, size, rounds)
                    print(f"{language}, states of {size} B: {result}")


def distant_joint_claims(languages: list[str]) -> None:
    with lab_of(THREE_REGIONS) as lab, ExitStack() as stack:
        servers = [
            stack.enter_context(closing(connect(language, lab, ("use", "deu", "jpn")[i % 3])))
            for i, language in enumerate(languages * 2 if len(languages) == 1 else languages)
        ]
        for how in ("take", "wait"):
            print(f"distant rivals that {how}: {together.rivals(servers, how, 15)}")


SECTIONS = {"together": joint_claims, "together-far": distant_joint_claims}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("section", choices=SECTIONS)
    parser.add_argument("--clients", nargs="+", choices=LANGUAGES, default=list(LANGUAGES))
    arguments = parser.parse_args()
    SECTIONS[arguments.section](arguments.clients)
    return 0
