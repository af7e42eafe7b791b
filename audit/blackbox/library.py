"""A shipped client, in a process of its own. A call in the record includes its retries."""

import itertools
import signal
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from typing import Self

from . import states
from .lab import ROOT, Lab, LabError
from .record import OK, Call, Glance, Record, now

JAR = ROOT / "target" / "run" / "tenure.jar"
CSHARP = ROOT / "native" / "csharp"
HANGS = 90  # Seconds: more than the longest wait for an owner and the client's timeout together.


def launch(lab: Lab, program: str, heap: str, *arguments: str) -> subprocess.Popen[str]:
    """One of the audit's Java programs. With TLS, a certificate is its last argument."""
    jdk = Path(subprocess.check_output([ROOT / "bin" / "find-jdk"], text=True).strip())
    line: list[Path | str] = [jdk / "bin" / "java", f"-Xmx{heap}", "-cp", JAR]
    return _start(lab, [*line, ROOT / "audit" / program, *arguments])


def java(lab: Lab, *arguments: str) -> subprocess.Popen[str]:
    return launch(lab, "GameServer.java", "256m", *arguments)


def native(lab: Lab, *arguments: str) -> subprocess.Popen[str]:
    """The native library, through its C# layer."""
    tools = CSHARP / "Tenure.Tools/target/bin/Release/net8.0/Tenure.Tools.dll"
    if not tools.exists():
        raise LabError("the C# client is not built; run native/csharp/check")
    return _start(lab, [CSHARP / "dotnet", tools, "audit", *arguments])


def cpp(lab: Lab, *arguments: str) -> subprocess.Popen[str]:
    """The native library, through its C++ layer. It knows only the calls of `together`."""
    native, program = ROOT / "native", lab.folder.with_name("game_server")
    built = native / "target" / "plain"
    line: list[Path | str] = ["c++", "-std=c++17", "-pthread", ROOT / "audit" / "game_server.cpp"]
    line += [f"-I{native}/include", f"-I{native}/cpp/include", f"-L{built}", f"-Wl,-rpath,{built}"]
    if not program.exists() and subprocess.call([*line, "-ltenure", "-lcrypto", "-o", program]):
        raise LabError("the native client is not built; run native/csharp/check")
    return _start(lab, [program, *arguments])


def _start(lab: Lab, line: list[Path | str]) -> subprocess.Popen[str]:
    line += [lab.certificate("game-server")] if lab.tls else []
    return subprocess.Popen(
        [*lab.games_prefix, *line],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        encoding="utf-8",
        bufsize=1,
    )


def _shown(call: Call, values: list[str]) -> Call:
    key, epoch, version, state = values
    state = call.state if call.op == "write" else states.decode(state)
    return replace(call, key=key, epoch=int(epoch), version=int(version), state=state)


def addresses(lab: Lab, cluster: str) -> str:
    return ",".join(host.address for host in lab.of(cluster))


class LibraryClient:
    """A grant is named by the call that got it."""

    def __init__(
        self,
        lab: Lab,
        record: Record,
        cluster: str,
        label: str,
        library: Callable[..., subprocess.Popen[str]] = java,
    ) -> None:
        self.cluster = cluster
        self.label = label
        self._record = record
        self._numbers = itertools.count(1)
        self._answers: dict[int, Future[list[str]]] = {}
        self._writing = threading.Lock()
        self._process = library(lab, label, addresses(lab, cluster))
        threading.Thread(target=self._listen, daemon=True).start()

    def __enter__(self) -> Self:
        self._ask(next(self._numbers), "connected")
        return self

    def __exit__(self, *_: object) -> None:
        self._process.kill()
        self._process.wait()

    def add_client(self) -> None:
        """In Java only. Later claims are made by a new client, with a session of its own."""
        outcome, *said = self._ask(next(self._numbers), "add-client")
        if outcome != OK:
            raise LabError(f"{self.label} has no new client: {outcome} {said}")

    def close(self) -> None:
        self._ask(next(self._numbers), "close")

    def activate(self, key: str, mode: str = "fail", wait: int = 1, create: bool = True) -> Call:
        """A key without an id mints. The wait is in milliseconds."""
        call = Call("activate", 0, 0, key=key, request=next(self._numbers), create=create)
        if "/" not in key:
            return self._call(call, call.request, "mint", key)
        return self._call(call, call.request, "activate", *key.split("/", 1), mode, wait, create)

    def activate_together(self, keys: list[str], mode: str, wait: int) -> tuple[list[Call], str]:
        """Gives the grants, each recorded as an activation, or the failure."""
        start, numbers = now(), [next(self._numbers) for _ in keys]
        members = (f"{number}/{key}" for number, key in zip(numbers, keys, strict=True))
        outcome, *values = self._ask(next(self._numbers), "together", mode, wait, True, *members)
        if outcome != OK:
            return [], f"{outcome} {values}"
        call = Call("activate", start, now(), OK, create=True)
        call = replace(call, session=self.label, host=self.cluster)
        grants = [
            _shown(replace(call, request=number), values[4 * n : 4 * n + 4])
            for n, number in enumerate(numbers)
        ]
        self._record.calls.extend(grants)
        return grants, ""

    def use(self, grants: list[Call]) -> list[Call]:
        """Saves and releases each."""
        saves = [self.write(grant, grant.version + 1) for grant in grants]
        for grant in grants:
            self.do("release", grant)
        return saves

    def mint(self, kind: str, state: str) -> Call:
        call = Call("activate", 0, 0, key=kind, request=next(self._numbers), first_state=state)
        return self._call(call, call.request, "mint", kind, states.encode(state))

    def prefetch(self, key: str) -> None:
        self._ask(next(self._numbers), "prefetch", *key.split("/", 1))

    def write(self, grant: Call, version: int, size: int = 64, release: bool = False) -> Call:
        """The client picks the version by itself. This is the one that it should pick."""
        call = replace(
            grant, op="write", version=version, state=states.fresh(size), releases=release
        )
        encoded = states.encode(call.state)
        verb = "write-and-release" if release else "write"
        return self._call(call, next(self._numbers), verb, grant.request, encoded)

    def do(self, op: str, grant: Call) -> Call:
        """Reads, releases or deletes."""
        return self._call(replace(grant, op=op), next(self._numbers), op, grant.request)

    def glance(self, grant: Call) -> Glance:
        start = now()
        _, owned, losses = self._ask(next(self._numbers), "glance", grant.request)
        glance = Glance(self.label, grant.key, grant.epoch, start, now(), owned == "true", losses)
        self._record.glances.append(glance)
        return glance

    @contextmanager
    def paused(self) -> Iterator[None]:
        self._process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self._process.send_signal(signal.SIGCONT)

    def _call(self, call: Call, number: int, *words: object) -> Call:
        start = now()
        outcome, *values = self._ask(number, *words)
        call = replace(
            call, start=start, end=now(), outcome=outcome, session=self.label, host=self.cluster
        )
        call = _shown(call, values) if outcome == OK else replace(call, message=" ".join(values))
        self._record.calls.append(call)
        return call

    def _ask(self, number: int, *words: object) -> list[str]:
        assert self._process.stdin
        answer = self._answers[number] = Future()
        try:
            with self._writing:
                self._process.stdin.write("\t".join(map(str, (number, *words))) + "\n")
            return answer.result(HANGS)
        except OSError as failure:
            raise LabError(f"{self.label} does not answer {words[:3]}: {failure!r}") from failure

    def _listen(self) -> None:
        assert self._process.stdout
        for line in self._process.stdout:
            number, *answer = line.rstrip("\n").split("\t")
            self._answers.pop(int(number)).set_result(answer)
