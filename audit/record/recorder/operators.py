"""Backups, restores, erasure and history, and looks into the hosts' folders."""

import asyncio
import multiprocessing
import os
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path

from blackbox.lab import TENURE

from .backups import world
from .games import Games, Session, b64
from .lab import QUICK_JAVA, named, now, succeeded
from .terms import Json


def _holders(folders: dict[str, str], needles: list[bytes]) -> list[str]:
    def holds(file: Path) -> bool:
        with suppress(OSError):
            data = file.read_bytes().rstrip(bytes(1)) + bytes(20)
            return any(needle in data for needle in needles)
        return False

    return [name for name, folder in folders.items() if any(map(holds, Path(folder).rglob("*")))]


class Operators:
    def __init__(self, games: Games) -> None:
        self.games, self.lab = games, games.lab
        self.archive = self.lab.out / "archive"
        self.archiver: subprocess.Popen[bytes] | None = None
        self.backups: list[tuple[float, float, Path]] = []
        self.erasures: list[tuple[float, float]] = []
        self.erased: set[str] = set()
        # In processes of their own, or a scan would hold up the renewals.
        self.scanners = ProcessPoolExecutor(2, multiprocessing.get_context("spawn"))

    def start_archiver(self) -> None:
        line = [TENURE, "archive", self.archive, "--host", self.lab.any_host()["http"]]
        env = {**os.environ, "TENURE_JAVA_OPTS": f"-Xmx512m {QUICK_JAVA}"}
        with (self.lab.out / "archiver.log").open("a") as log:
            self.archiver = subprocess.Popen(line, stdout=log, stderr=log, env=env)

    def kill_archiver(self) -> None:
        if self.archiver:
            self.archiver.kill()
            self.archiver.wait()

    async def watch(self) -> None:
        """Restarts what has ended unasked."""
        lab = self.lab

        def died(host: Json) -> bool:
            return named(host) not in lab.gone and not lab.pid(host)

        while True:
            await asyncio.sleep(1)
            lab.spawn(lab.tell_cuts())
            if "archiver" in lab.faults and not lab.calm.is_set() and lab.dice.random() < 0.012:
                self.kill_archiver()
            if self.archiver and self.archiver.poll() is not None:
                lab.say("archiver-ended", rc=self.archiver.returncode)
                self.start_archiver()
            for host in filter(died, lab.hosts):
                await asyncio.sleep(1)
                if died(host):
                    log = Path(host["data"]).with_name("host.log").read_text()
                    lab.say("DIED", h=named(host), log=log[-2500:])
                    await lab.start(host)

    async def back_up(self) -> Json:
        lab, began = self.lab, now()
        folder = lab.out / f"backup{lab.fresh()}"
        status, said = await lab.cli("backup", folder, "--host", lab.up(lab.any_cluster())["http"])
        lab.note(op="backup", t0=began, t1=now(), dir=folder.name, rc=status, out=said[-300:])
        if status:
            return {"error": said[-300:]}
        self.backups.append((began, now(), folder))
        return {}

    async def keep_backing_up(self) -> None:
        while not self.lab.calm.is_set():
            await self.back_up()
            await self.lab.until_calm(self.lab.dice.uniform(6, 14))

    async def no_open_transfers(self) -> Json:
        if not succeeded(answer := await self.back_up()):
            return answer
        busy = world(self.backups[-1][2])["busy"]
        return {"error": busy} if busy else {}

    def backup_to_restore(self) -> Path | None:
        """From mid-storm if there is one. One from during an erasure may be refused (E5)."""
        clear = [
            folder
            for began, ended, folder in self.backups
            if not any(began < end and start < ended for start, end in self.erasures)
        ]
        return clear[(len(clear) - 1) // 2] if clear else None

    async def restore(self, folder: Path) -> None:
        lab, began = self.lab, now()
        options = ["--overwrite"]

        async def once() -> Json:
            where = ["--archive", self.archive] * lab.archived + ["--host", lab.any_host()["http"]]
            status, said = await lab.cli("restore", folder, *options, *where)
            lab.say("restored", rc=status, out=said[-700:])
            # Only this refusal is overridden. The judge still demands every other letter.
            if status and "in objects which have been erased since" in said:
                options[1:] = ["--force"]
            return {"error": said} if status else {}

        if await lab.must("restore", once, 30):
            lab.note(op="restore", t0=began, t1=now(), dir=folder.name)

    async def _scan(self, needles: list[bytes], hosts: list[Json]) -> list[str]:
        folders = {named(host): host["data"] for host in hosts}
        return await asyncio.wrap_future(self.scanners.submit(_holders, folders, needles))

    async def keep_finding_saves(self) -> None:
        """Looks for a save's bytes in the hosts' folders as soon as it is acknowledged."""
        lab, games = self.lab, self.games
        while not games.stopping:
            await lab.nap(2, 6)
            session, tampered = Session(games, lab.any_cluster()), lab.tampered
            if games.stopping or lab.tampering or not await session.open():
                continue
            state = games.state("")[:30] + lab.dice.randbytes(20)
            key = f"{lab.dice.choice(list(lab.classes))}/{session.prefix}1"
            games.keys.add(key)
            mint = {"request": 1, "state": b64(state)}
            if succeeded(await session.once("mint", key, mint, own=True)):
                home = session.cluster
                found = await self._scan([state], lab.hosts if key[:3] == "esc" else lab.of(home))
                if tampered == lab.tampered:
                    where = {"home": home, "replicas": lab.replicas, "hosts": found}
                    racks = [host["rack"] for host in lab.of(home) if named(host) in found]
                    lab.note(op="placed", t0=now(), key=key, racks=racks, **where)
            await session.close()

    async def keep_erasing(self) -> None:
        while True:
            await self.lab.until_calm(20)
            if self.lab.calm.is_set():
                return
            await self.erase("20s")

    async def erase(self, timeout: str) -> Json:
        """Erases names that the load has stopped using: some as a game, some as an operator."""
        lab = self.lab
        unerased = sorted(key for key in self.games.keys - self.erased if "/era" in key)
        keys = [key for key in unerased if int(key[7:-2]) * 10 < now() - 60]
        session = Session(self.games, lab.any_cluster())
        if not keys:
            return {}
        if not await session.open():
            return {"error": "no session"}
        self.erased.update(keys)
        await asyncio.gather(*(self._erase_as_game(session, k) for k in keys if k[-1] in "01"))
        await session.close()
        if not (keys := [key for key in keys if key[-1] in "23"][-12:]):
            return {}
        needles = [needle for key in keys for needle in self.games.secrets[key]]
        needles = lab.dice.sample(needles, min(40, len(needles)))
        before = len(await self._scan(needles[:8], lab.hosts))
        began = now()
        lab.note(op="erasing", ks=keys, t0=began)
        where = ["--archive", self.archive, "--host", lab.up(session.cluster)["http"]]
        status, said = await lab.cli("history", "erase", *keys, "--timeout", timeout, *where)
        ended, tampered = now(), lab.tampered
        self.erasures.append((began, ended))
        left = None if status else await self._scan(needles, lab.hosts)
        if lab.tampering or tampered != lab.tampered:
            left = None
        lab.note(op="erase", ks=keys, t0=began, t1=ended, rc=status, before=before, left=left)
        lab.say("erased", n=len(keys), rc=status, out=said[-300:], left=left)
        if status:
            self.erased.difference_update(keys)
        return {"error": said[-300:]} if status else {}

    async def _erase_as_game(self, session: Session, key: str) -> None:
        session.asking.add(key)
        grant = await session.sure("activate", key, {"request": session.request()}, 2, own=True)
        if "epoch" in grant:
            delete = {"epoch": grant["epoch"], "version": grant["version"]}
            await session.sure(
                "delete", key, delete | {"discard": True, "erase": True}, 3, own=True
            )

    async def save_feed(self, kind: str) -> None:
        _, lines = await self.lab.cli("history", "tail", kind, "--once", "--archive", self.archive)
        (self.lab.out / f"feed-{kind}.jsonl").write_text(lines)

    async def build_moment(self, at: float) -> None:
        lab = self.lab
        folder = lab.out / f"moment{lab.fresh()}"
        text = time.strftime("%FT%T", time.gmtime(at)) + f".{int(at % 1 * 1000):03}Z"
        words = ["history", "build", "--at", text, folder, "--archive", self.archive]
        if "skew" in lab.faults:
            words.append("--by-clock")
        status, said = await lab.cli(*words)
        lab.note(op="moment", t0=at, t1=at, dir=folder.name, rc=status, out=said[-300:])
