"""One lab from start to end: load, faults, healing, and a read of everything."""

import asyncio
import json
import shutil
import signal
import subprocess
from functools import partial
from pathlib import Path
from typing import Any

from blackbox import power
from blackbox.lab import BUG

from . import ballast
from .faults import Faults, handed_over
from .games import Games
from .lab import QUICK_JAVA, Lab, named, now
from .operators import Operators
from .terms import Json


async def record(
    out: Path,
    seed: int,
    seconds: float,
    faults: list[str],
    sizes: dict[str, int],
    older: Path | None,
) -> None:
    out.mkdir(parents=True)
    lab = Lab(out, seed, sizes, faults, older)
    operators = Operators(Games(lab))
    if this := asyncio.current_task():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, this.cancel)
    try:
        if await _set_up(operators):
            await _play(operators, seconds)
    finally:
        _stop(operators)
        operators.scanners.shutdown(cancel_futures=True)
        await lab.command("down")
        for log in lab.folder.glob("hosts/*/*/host.log"):
            if bugs := [line for line in log.read_text().splitlines() if BUG in line]:
                lab.say("BUG", log=str(log), first=bugs[0])
        lab.say("end")
        lab.record.close()
        for host in lab.hosts:
            data = Path(host["data"])
            for folder in (data, data.with_suffix(".old"), data.with_name("unsynced")):
                shutil.rmtree(folder, ignore_errors=True)


def _stop(operators: Operators) -> None:
    lab = operators.lab
    for task in lab.tasks:
        task.cancel()
    operators.kill_archiver()
    lab.gone.update(map(named, lab.hosts))
    lab.send(signal.SIGKILL, *lab.hosts)


async def _set_up(operators: Operators) -> bool:
    lab = operators.lab
    settings = {"session-ttl": "6s", "host-lease": "3s", "standing": "8s"}
    topology = {
        "clusters": {
            name: {"hosts": size, "racks": min(size, 6)} for name, size in lab.sizes.items()
        },
        "joined": list(lab.sizes),
        "rtt": "azure",
        "classes": lab.classes,
        "shards": 160 if max(lab.sizes.values()) >= 30 else 8,  # A cell needs 16.
        "quota": "512MiB",
        "heap": "320MiB",
        "settings": settings | ({"isolation-limit": "6s"} if "abandon" in lab.faults else {}),
        "java-options": [QUICK_JAVA],
    }
    (lab.out / "lab.yaml").write_text(json.dumps(topology))
    if not await lab.command("up", lab.out / "lab.yaml"):
        return False
    lab.hosts = lab.listed()
    libraries = [power.build(lab.out)] if "unsynced" in lab.faults else []
    if "skew" in lab.faults:  # Each start gives a host another wrong wall clock.
        libraries.append(lab.out / "skew.so")
        source = Path(__file__).with_name("skew.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", libraries[-1], source], check=True)
    if libraries:
        lab.preload = {"LD_PRELOAD": " ".join(map(str, libraries))}
        await lab.kill(*lab.hosts)
        await lab.start(*lab.hosts)
        for host in lab.hosts:
            await lab.must("start", partial(lab.http, host, "GET", "/health"))
    if "ballast" in lab.faults:
        await _import_ballast(lab)
    if not lab.archived:
        return True
    operators.start_archiver()
    for _ in range(50):
        if "Took a base" not in (lab.out / "archiver.log").read_text():
            await asyncio.sleep(0.5)
    return True


async def _import_ballast(lab: Lab) -> None:
    file = lab.out / "ballast.jsonl"
    ballast.write(file, list(lab.sizes))

    async def load(kind: str) -> Json:
        status, said = await lab.cli("import", kind, file, "--host", lab.any_host()["http"])
        return {"error": said[-300:]} if status else {}

    for kind in lab.classes:
        await lab.must("import", partial(load, kind), 150)
    lab.note(op="ballast", count=ballast.COUNT * len(lab.classes))


async def _play(operators: Operators, seconds: float) -> None:
    lab, games = operators.lab, operators.games
    lab.say("up", faults=lab.faults)
    began = now()
    lab.spawn(operators.watch())
    lab.spawn(operators.keep_finding_saves())
    servers = games.play()
    await asyncio.sleep(4)
    await lab.persist(operators.back_up, 15)  # It may be refused if the machine is busy.
    # Most moments in the storm fall after a gap, and are refused.
    moments = [began + 3, now() - 1]
    chores = [lab.spawn(operators.keep_backing_up())]
    if "erase" in lab.faults:
        chores.append(lab.spawn(operators.keep_erasing()))
    await Faults(lab, seconds).storm()
    lab.say("healed")
    moments += [lab.dice.uniform(began + 3, now() - 15) for _ in range(4)]
    await asyncio.wait(chores)
    if "erase" in lab.faults:
        await lab.must("erase", partial(operators.erase, "40s"), 90)
    await asyncio.sleep(3)
    moments.append(await _finish(operators, servers))
    if "restore" in lab.faults and (backup := operators.backup_to_restore()):
        lab.note(op="again", t0=now())
        servers = games.play()
        await operators.restore(backup)
        await asyncio.sleep(8)
        moments.append(await _finish(operators, servers))
    if not lab.archived:
        return
    # The feed holds a change back until the slowest clock has passed the one before it.
    await asyncio.sleep(43 if "skew" in lab.faults else 3)
    await asyncio.gather(*map(operators.save_feed, lab.classes))
    _stop(operators)
    await asyncio.gather(*map(operators.build_moment, moments))


async def _finish(operators: Operators, servers: list[asyncio.Task[Any]]) -> float:
    """Gives a moment just before the load stopped."""
    lab, games = operators.lab, operators.games
    status = partial(lab.get, lab.any_cluster(), "/v1/config/status")
    await lab.must("handover ends after healing", status, 60, handed_over)
    games.stopping = True
    moment = now() - 0.5
    await asyncio.wait(servers, timeout=15)
    await asyncio.sleep(7)
    lab.say("final")
    await lab.must("hosts finish transfers unaided", operators.no_open_transfers, 45)
    await games.sweep()
    return moment
