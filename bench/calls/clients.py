"""Game servers in each language, behind the line protocol of protocol/README.md."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any, Protocol

from calls.http_client import HttpClient

ROOT = Path(__file__).resolve().parents[2]
LANGUAGES = ("java", "cpp", "csharp", "http")


class Client(Protocol):
    def ask(self, *words: str) -> str: ...
    def close(self) -> None: ...


class Adapter:
    def __init__(self, command: list[str]) -> None:
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, cwd=ROOT
        )

    def ask(self, *words: str) -> str:
        assert self.process.stdin and self.process.stdout
        print(*words, file=self.process.stdin, flush=True)
        return str(self.process.stdout.readline().rstrip("\n"))

    def close(self) -> None:
        self.process.communicate()


def java() -> list[str]:
    return [
        f"{os.environ['JAVA_HOME']}/bin/java",
        "--sun-misc-unsafe-memory-access=allow",
        "-cp",
        "cli/target/test-classes:cli/target/tenure.jar",
    ]


def hosts_of(lab: Path) -> list[dict[str, Any]]:
    return list(json.loads((lab / "hosts.json").read_text()))


def connect(language: str, lab: Path, cluster: str) -> Client:
    hosts = [host for host in hosts_of(lab) if host["cluster"] == cluster]
    if language == "http":
        return HttpClient([host["http"].removeprefix("http://") for host in hosts])
    command = {
        "java": [
            *java(),
            "io.tenure.cli.conformance.JavaAdapter",
        ],
        "cpp": ["native/target/release/test/adapter"],
        "csharp": [
            "native/csharp/dotnet",
            "native/csharp/Tenure.Tools/target/bin/Release/net8.0/Tenure.Tools.dll",
            "adapter",
        ],
    }[language]
    return Adapter([*command, "15", *(host["address"] for host in hosts)])


def must(client: Client, *words: str) -> str:
    answer = client.ask(*words)
    if not answer.startswith("ok"):
        raise SystemExit(f"{' '.join(words)[:200]}: {answer}")
    return answer[3:]


def create(client: Client, kind: str, name: str, state: str) -> None:
    must(client, "activate", kind, name, "fail", "create")
    must(client, "write-and-release", name, state)
