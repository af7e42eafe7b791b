"""Measures and checks a game's calls through each client, on real hosts.

First run `bin/tenure prepare`, `mvn test-compile`, `native/csharp/check`, and
`cmake -S native -B native/target/release -DTENURE_TESTS=ON` and its build of `adapter`.
"""

import argparse
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from itertools import cycle, groupby
from pathlib import Path

from calls import due, patches, together, updates
from calls.clients import LANGUAGES, ROOT, connect, hosts_of, java

CLASSES = (
    "classes: {inventory: {survive: rack}, wallet: {survive: rack}, bank: {survive: cluster}}\n"
)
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


def distant_updates(languages: list[str]) -> None:
    with lab_of(THREE_REGIONS) as lab, closing(connect("java", lab, "jpn")) as owner:
        print(updates.from_the_command(lab, owner))
        for language in languages:
            with closing(connect(language, lab, "use")) as stranger:
                for size, rounds in ((100, 10), (200_000, 10), (4 << 20, 3)):
                    result = updates.from_afar(lab, owner, stranger, size, rounds)
                    print(f"{language} at use, states of {size} B: {result}")


def adders(languages: list[str]) -> None:
    topology = THREE_REGIONS.replace("use: {hosts: 3}", "use: {hosts: 4}")
    rounds = (("use",), "inventory", 15, False), (("use",), "inventory", 45, True)
    far = (("use", "deu", "jpn"), "bank", 45, True)
    with lab_of(topology) as lab:
        for clusters, kind, seconds, faults in (*rounds, far):
            with ExitStack() as stack:
                places = zip(range(12), cycle(languages), cycle(clusters))
                servers = [stack.enter_context(closing(connect(a, lab, c))) for _, a, c in places]
                result = updates.adders(lab, servers, kind, seconds, faults)
                print(f"twelve adders at {', '.join(clusters)}, {kind}, {seconds} s: {result}")


def migration(_: list[str]) -> None:
    with lab_of(THREE_REGIONS) as lab:
        clusters = groupby(hosts_of(lab), lambda host: host["cluster"])
        seeds = [",".join(host["address"] for host in hosts) for _, hosts in clusters]
        source = "bench/tools/src/main/java/io/tenure/bench/MigrationBench.java"
        subprocess.run([*java(), source, "100000", *seeds], check=True, cwd=ROOT)


def large_states(languages: list[str]) -> None:
    with lab_of(THREE_REGIONS) as lab:
        for language in languages:
            with closing(connect(language, lab, "use")) as client:
                for kind, size, count, alike in (
                    ("bank", 200_000, 40, True),
                    ("bank", 4 << 20, 4, True),
                    ("bank", 200_000, 40, False),
                    ("inventory", 200_000, 200, True),
                    ("inventory", 200_000, 200, False),
                ):
                    result = patches.saves(lab, client, kind, size, count, alike)
                    print(f"{language}, {kind}, {8 if alike else 'all'} of {size} B: {result}")


def cost_of_saves(_: list[str]) -> None:
    with lab_of(THREE_REGIONS.replace("rtt: azure\n", "")) as lab:
        seeds = ",".join(host["address"] for host in hosts_of(lab) if host["cluster"] == "use")
        pids = [str(host["pid"]) for host in hosts_of(lab)]
        source = "bench/tools/src/main/java/io/tenure/bench/SaveBench.java"
        subprocess.run([*java(), source, seeds, *pids], check=True, cwd=ROOT)


def due_at_once(_: list[str]) -> None:
    topology = "clusters: {use: {hosts: 4}, deu: {hosts: 3}}\njoined: [use, deu]\nshards: 8\n"
    with lab_of(topology + CLASSES) as lab:
        due.all_are_offered(lab, 1_000_000)


SECTIONS = {
    "due": due_at_once,
    "saves": cost_of_saves,
    "patches": large_states,
    "together": joint_claims,
    "together-far": distant_joint_claims,
    "update-far": distant_updates,
    "adders": adders,
    "migration": migration,
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("section", choices=SECTIONS)
    parser.add_argument("--clients", nargs="+", choices=LANGUAGES, default=list(LANGUAGES))
    arguments = parser.parse_args()
    SECTIONS[arguments.section](arguments.clients)
    return 0
