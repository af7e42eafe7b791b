"""A lab of real hosts, the calls to it, and the record of those."""

import asyncio
import base64
import json
import os
import random
import signal
import time
import traceback
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any

from blackbox import power
from blackbox.lab import TENURE

from .terms import Json, tag

Ask = Callable[[], Awaitable[Json]]
Heal = Callable[[], Awaitable[None]]
Link = tuple[asyncio.StreamReader, asyncio.StreamWriter]
LOSSY = ["abandon", "giveup", "putback"]  # Both classes are then protected: nothing may be lost.
QUICK_JAVA = "-XX:TieredStopAtLevel=1"
now = time.time


def named(host: Json) -> str:
    return f"{host['cluster']}/{host['name']}"


def succeeded(answer: Json) -> bool:
    return "error" not in answer


def short(value: Any, field: str = "") -> Any:
    """What the record keeps of a question or reply."""
    if isinstance(value, list):
        return [short(each) for each in value]
    if isinstance(value, dict):
        return {name: short(each, name) for name, each in value.items()}
    if field == "state":
        return tag(base64.b64decode(value or ""))
    if field == "body":
        return base64.b64decode(value).decode()
    return value[:170] if field == "message" else value


class Lab:
    def __init__(
        self, out: Path, seed: int, sizes: dict[str, int], faults: list[str], older: Path | None
    ) -> None:
        self.out, self.sizes, self.faults = out, sizes, faults
        self.folder = out / "run"
        self.dice = random.Random(seed)
        self.replicas = min(3, *sizes.values())
        self.lossy = bool(set(LOSSY) & set(faults))
        self.archived = "unarchived" not in faults
        self.classes = {
            name: {
                "replicas": self.replicas,
                "survive": "cluster" if self.lossy else survive,
                "rules": ["at most 1 per rack"],
                "history": self.archived,
            }
            for name, survive in (("inv", "rack"), ("esc", "cluster"))
        }
        self.hosts: list[Json] = []
        self.older = older  # The release on which the lab begins, if not on this one.
        self.upgraded: set[str] = set()
        self.gone: set[str] = set()  # Hosts that were killed on purpose.
        self.away: set[str] = set()  # Clusters that games are kept from.
        self.cuts: list[Json] = []
        self.preload: dict[str, str] = {}
        self.tampered = 0  # Counts each start and end of a change to a host's folder.
        self.tampering = 0
        self.calm = asyncio.Event()
        self.tasks: set[asyncio.Task[Any]] = set()
        self.record = (out / "record.jsonl").open("w", buffering=1 << 16)
        self._links: dict[str, list[Link]] = {}
        self._number = 0

    def note(self, **line: Any) -> None:
        self.record.write(json.dumps(line) + "\n")

    def say(self, what: str, **more: Any) -> None:
        self.note(op="event", what=what, t0=now(), **more)
        print(time.strftime("%T"), f"{now() % 1e4:.1f}", what, str(more)[:900], flush=True)

    def fresh(self) -> int:
        self._number += 1
        return self._number

    def spawn(self, work: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(self._ended)
        return task

    def _ended(self, task: asyncio.Task[Any]) -> None:
        self.tasks.discard(task)
        if not task.cancelled() and (failure := task.exception()):
            traceback.print_exception(failure)
            self.say("harness-failed", why=repr(failure))

    async def nap(self, least: float, most: float) -> None:
        await asyncio.sleep(self.dice.uniform(least, most))

    async def until_calm(self, seconds: float) -> None:
        with suppress(TimeoutError):
            await asyncio.wait_for(self.calm.wait(), seconds)

    def of(self, cluster: str) -> list[Json]:
        return [host for host in self.hosts if host["cluster"] == cluster]

    def any_cluster(self) -> str:
        return self.dice.choice(list(self.sizes))

    def any_host(self) -> Json:
        return self.dice.choice(self.hosts)

    def up(self, cluster: str) -> Json:
        running = [host for host in self.of(cluster) if named(host) not in self.gone]
        return self.dice.choice(running or self.of(cluster))

    async def cli(
        self, *words: object, env: dict[str, str] | None = None, tenure: Path = TENURE
    ) -> tuple[int, str]:
        process = await asyncio.create_subprocess_exec(
            tenure,
            *map(str, words),
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
            env={**os.environ, **(env or {}), "TENURE_JAVA_OPTS": QUICK_JAVA},
        )
        try:
            said, _ = await asyncio.wait_for(process.communicate(), 120)
            return await process.wait(), said.decode()
        except TimeoutError:
            return 99, "timeout"
        finally:
            with suppress(ProcessLookupError):
                process.kill()

    async def command(self, *words: object, env: dict[str, str] | None = None) -> bool:
        """A host runs the release whose command started it."""
        tenure = TENURE
        if self.older and self.upgraded.isdisjoint(words):
            tenure = self.older / "bin/tenure"
        status, said = await self.cli("lab", *words, "--dir", self.folder, env=env, tenure=tenure)
        if status:
            self.say("lab-failed", args=list(map(str, words)), out=said[-600:])
        return not status

    async def http(
        self, host: Json, method: str, path: str, body: Json | None = None, timeout: float = 8
    ) -> Json:
        """NOCONN says that nothing was sent."""
        address = host["http"].removeprefix("http://")
        free = self._links.setdefault(address, [])
        link = None
        try:
            async with asyncio.timeout(timeout):
                while free and link is None:
                    link = free.pop()
                    if link[0].at_eof():
                        link[1].close()
                        link = None
                if link is None:
                    try:
                        link = await asyncio.open_connection(*address.split(":"), limit=1 << 23)
                    except OSError:
                        return {"error": "NOCONN"}
                reader, writer = link
                sent = json.dumps(body or {}) if method == "POST" else ""
                writer.write(
                    f"{method} {path} HTTP/1.1\r\nHost: {address}\r\n"
                    f"Content-Type: application/json\r\nContent-Length: {len(sent)}\r\n\r\n"
                    f"{sent}".encode()
                )
                head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
                size = int(head.split("content-length:")[1].split("\r")[0])
                answer: Json = json.loads(await reader.readexactly(size) or b"{}")
                if "connection: close" in head:
                    writer.close()
                else:
                    free.append(link)
                return answer if int(head[9:12]) < 400 else {"error": "UNKNOWN", **answer}
        except (OSError, EOFError, ValueError, IndexError) as failure:
            if link:
                link[1].close()
            return {"error": "UNKNOWN", "message": "client: " + type(failure).__name__}

    async def get(self, cluster: str, path: str, timeout: float = 8) -> Json:
        return await self.http(self.up(cluster), "GET", path, timeout=timeout)

    async def call(
        self,
        host: Json,
        op: str,
        method: str,
        path: str,
        body: Json | None = None,
        timeout: float = 8,
        **more: Any,
    ) -> Json:
        """A call that is recorded."""
        if host["cluster"] in self.away and op != "change":
            await asyncio.sleep(0.05)
            return {"error": "NOCONN"}
        sent = now()
        answer: Json = short(await self.http(host, method, path, body, timeout))
        self.note_call(host, op, sent, body or {}, answer, **more)
        return answer

    def note_call(
        self, host: Json, op: str, sent: float, body: Json, answer: Json, **more: Any
    ) -> None:
        if answer.get("error") != "NOCONN":
            where = {"c": host["cluster"], "h": host["name"]}
            self.note(op=op, **where, t0=sent, t1=now(), q=short(body), r=answer, **more)

    async def persist(
        self, ask: Ask, seconds: float, good: Callable[[Json], object] = succeeded
    ) -> bool:
        end = now() + seconds
        while not good(answer := await ask()):
            if now() >= end:
                self.say("gave-up", a=answer)
                return False
            await asyncio.sleep(0.7)
        return True

    async def must(
        self, step: str, ask: Ask, seconds: float = 60, good: Callable[[Json], object] = succeeded
    ) -> bool:
        """The judge counts a step that never succeeds as a broken promise."""
        if not (done := await self.persist(ask, seconds, good)):
            self.say("STUCK", step=step)
        return done

    def listed(self) -> list[Json]:
        return list(json.loads((self.folder / "hosts.json").read_text()))

    def pid(self, host: Json) -> int | None:
        """Its command line is read, so that a reused process id is never taken for it."""
        pid = next(int(each["pid"]) for each in self.listed() if named(each) == named(host))
        with suppress(OSError):
            if bytes(self.folder) in Path(f"/proc/{pid}/cmdline").read_bytes():
                return pid
        return None

    def send(self, number: signal.Signals, *hosts: Json) -> None:
        for host in hosts:
            if pid := self.pid(host):
                with suppress(ProcessLookupError):
                    os.kill(pid, number)

    async def kill(self, *hosts: Json, how: signal.Signals = signal.SIGKILL) -> None:
        self.gone.update(map(named, hosts))
        self.send(how, *hosts)
        for _ in range(300):
            await asyncio.sleep(0.1)
            if not any(map(self.pid, hosts)):
                break
        await asyncio.sleep(0.3)

    def stall(self, host: Json) -> None:
        if "unsynced" in self.faults:
            power.stall(Path(host["data"]))

    async def unplug(self, *hosts: Json) -> None:
        """Kills hosts, and loses or tears what they had not synced."""
        await self.kill(*hosts)
        if "unsynced" in self.faults:
            torn = [await asyncio.to_thread(power.cut, Path(h["data"]), self.dice) for h in hosts]
            self.say("unsynced", torn=torn)

    def edit(self, host: Json, **keys: object) -> None:
        """Changes the file with which the host next starts."""
        file = Path(host["data"]).with_name("host.json")
        file.write_text(json.dumps(json.loads(file.read_text()) | keys))

    async def start(self, *hosts: Json) -> None:
        async def one(host: Json) -> None:
            if "unsynced" in self.faults:
                power.watch(Path(host["data"]))
            if "loops" in self.faults and (not self.older or named(host) in self.upgraded):
                self.edit(host, loops=self.dice.randint(1, 3))
            skew = str(self.dice.randint(-20, 20))  # Only skew.c reads it.
            await self.command("start", named(host), env={**self.preload, "SKEW": skew})
            self.gone.discard(named(host))

        await asyncio.gather(*map(one, hosts))
        await self.tell_cuts()

    async def tell_cuts(self) -> None:
        body = {"cuts": self.cuts}
        await asyncio.gather(*(self.http(h, "POST", "/v1/lab/cuts", body, 1) for h in self.hosts))

    async def cut(self, one: list[str], other: list[str], oneway: bool = False) -> Heal:
        mine = [{"from": one, "to": other}, {"from": other, "to": one}][: 1 if oneway else 2]
        self.cuts += mine
        await self.tell_cuts()

        async def heal() -> None:
            for each in mine:
                self.cuts.remove(each)
            await self.tell_cuts()

        return heal

    def tamper(self, by: int) -> None:
        self.tampering += by
        self.tampered += 1
