"""A lab of real host processes."""

import json
import os
import random
import re
import signal
import ssl
import subprocess
import time
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from .api import Answer, Api, Json

ROOT = Path(__file__).resolve().parents[2]
TENURE = ROOT / "bin" / "tenure"
BUG = "report this"  # What a host logs when it finds that it has broken its own rules.


class LabError(Exception):
    pass


@dataclass
class Host:
    cluster: str
    name: str
    rack: str
    address: str
    url: str
    data: Path
    pid: int
    killed: bool = False

    def __str__(self) -> str:
        return f"{self.cluster}/{self.name}"

    def alive(self) -> bool:
        """Its command line is read, so that a reused process id is never taken for it."""
        try:
            return bytes(self.data.parent) in Path(f"/proc/{self.pid}/cmdline").read_bytes()
        except OSError:
            return False

    def signal(self, number: signal.Signals) -> None:
        if self.alive():
            with suppress(ProcessLookupError):
                os.kill(self.pid, number)


class Lab:
    def __init__(self, folder: Path, tls: bool, release: Path = ROOT) -> None:
        self.folder = folder
        self.release = release  # Whose `bin/tenure` runs commands, and starts hosts.
        self.newest = release  # What an upgrade brings.
        self.hosts: list[Host] = []
        self.tls = tls
        self.prefix: list[str] = []  # What its commands run under.
        self.games_prefix: list[str] = []  # And the shipped clients.

    def up(self, topology: Json) -> None:
        file = self.folder.with_suffix(".yaml")
        file.write_text(json.dumps(topology | ({"tls": True} if self.tls else {})))
        self.command("up", str(file))
        self.hosts = [
            Host(
                h["cluster"],
                h["name"],
                h["rack"],
                h["address"],
                h["http"],
                Path(h["data"]),
                h["pid"],
            )
            for h in self._listed()
        ]
        self.clusters = list(topology["clusters"])
        self.operator = Api(self.context("operator"))
        self.game_server = Api(self.context("game-server"))

    def down(self) -> None:
        self.kill(self.hosts)
        if (self.folder / "hosts.json").exists():
            self.command("down")

    def command(self, *words: str) -> None:
        done = self.tenure("lab", *words, "--dir", str(self.folder))
        if done.returncode:
            raise LabError(f"lab {' '.join(words)}: {done.stderr.strip()[-600:]}")

    def operate(self, host: Host, *words: str) -> tuple[int, str]:
        """Runs an operator's command, and gives its exit status and all that it printed."""
        done = _run(self.operators_line(host, *words))
        return done.returncode, done.stdout + done.stderr

    def operators_line(self, host: Host, *words: str) -> list[str]:
        tls = ["--tls", str(self.certificate("operator"))] if self.tls else []
        return self.line(*words, "--host", host.url, *tls)

    def refusal(self, host: Host, *words: str) -> str:
        """What an operator's command printed, if it failed."""
        status, said = self.operate(host, *words)
        return f"exit {status}: {said}" if status else ""

    def certificate(self, role: str) -> Path:
        return self.folder / "certs" / f"{role}-lab.pem"

    def context(self, role: str) -> ssl.SSLContext | None:
        if not self.tls:
            return None
        file = self.certificate(role)
        context = ssl.create_default_context(cafile=file)
        context.load_cert_chain(file)
        return context

    def tenure(self, *words: str) -> subprocess.CompletedProcess[str]:
        return _run(self.line(*words))

    def line(self, *words: str) -> list[str]:
        return [*self.prefix, str(self.release / "bin" / "tenure"), *words]

    def count(self, event: str) -> int:
        """How often the running hosts have met it."""
        running = (host for host in self.hosts if not host.killed)
        return sum(self.get(host, "/v1/counters").body.get(event, 0) for host in running)

    def gauge(self, host: Host, name: str) -> float:
        answer = self.get(host, "/metrics")
        if found := re.search(rf"^{name}{{.*}} (\S+)$", answer.body.get("text", ""), re.MULTILINE):
            return float(found[1])
        raise LabError(f"{host} reports no {name}: {answer.outcome} {answer.message}")

    def leader(self, cluster: str) -> list[Host]:
        """The leader alone, or another host if none is known."""
        hosts = self.of(cluster)
        name = self.get(hosts[0], "/v1/cluster").body.get("leader")
        return [host for host in hosts if host.name == name] or hosts[:1]

    def replicas(self, cluster: str, key: str) -> dict[str, str]:
        """The hosts that have a place in an object's shard, each with its role."""
        placement = self.get(self.of(cluster)[0], f"/v1/objects/{key}?placement").body
        rows = placement.get("placement", [])
        return {row["host"]: row["replica"] for row in rows if row["replica"] != "none"}

    def of(self, cluster: str) -> list[Host]:
        return [host for host in self.hosts if host.cluster == cluster]

    def named(self, name: str) -> Host:
        return next(host for host in self.hosts if str(host) == name)

    def any_of(self, cluster: str) -> Host | None:
        """A host to call. It may be paused or cut off, but its port is still its own."""
        hosts = [host for host in self.of(cluster) if not host.killed]
        return random.choice(hosts) if hosts else None

    def get(self, host: Host, path: str) -> Answer:
        return self.operator.call(host.url, "GET", path, timeout=3)

    def cut_at(self, host: Host, *ways: tuple[list[Host], list[Host]]) -> None:
        """Replaces one host's cuts as `lab cut --one-way` does, without a command's delay."""
        cuts = [{"from": list(map(str, one)), "to": list(map(str, other))} for one, other in ways]
        answer = self.operator.call(host.url, "POST", "/v1/lab/cuts", {"cuts": cuts}, timeout=8)
        if not answer.ok:
            raise LabError(f"{host} did not take its cuts: {answer.outcome} {answer.message}")

    def kill(self, hosts: Iterable[Host]) -> None:
        """By signal, since `lab kill` cannot end several in the same instant."""
        doomed = list(hosts)
        for host in doomed:
            host.killed = True
            host.signal(signal.SIGKILL)
        while any(host.alive() for host in doomed):
            time.sleep(0.02)

    def switch_off(self, hosts: list[Host]) -> None:
        """For good: nothing more is asked of them."""
        self.kill(hosts)
        self.hosts = [host for host in self.hosts if host not in hosts]

    def start(self, host: Host) -> None:
        self.command("start", str(host))
        host.pid = next(h["pid"] for h in self._listed() if h["http"] == host.url)
        host.killed = False

    def _listed(self) -> list[Json]:
        listed: list[Json] = json.loads((self.folder / "hosts.json").read_text())
        return listed


def _run(line: list[str]) -> subprocess.CompletedProcess[str]:
    return subprocess.run(line, capture_output=True, text=True, check=False)
