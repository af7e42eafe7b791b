"""Hosts lose power while they deal their logs among another number of loops, beside erasures."""

import json
import threading
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import ClassVar

from .. import group, power, states, steps, stock
from ..archiver import Archive
from ..crew import together
from ..lab import Host, LabError
from ..record import Record, now
from ..service import RECOVERY
from ..stage import Stage

HOME = "use"
ROUNDS = 4
DEALING = "Dealing the replicas"


class Redealing(Stage):
    topology = group.plain({HOME: 3}) | {"shards": 8, "loops": 3, "quota": "1GiB"}
    topology["classes"]["inventory"]["history"] = True
    promises: ClassVar = {
        "Changing the number of loops loses nothing": [
            "DEAL_IS_INTERRUPTED",
            "GRANT_SEES_EVERYTHING",
            "FULL_SERVICE",
        ],
        "An erasure reaches every loop's log": ["ERASURE_PROCEEDS", "ERASED_IS_ON_NO_DISK"],
    }

    def play(self) -> None:
        lab, self._dice = self.lab, self.dice("deals")
        lab.prefix = ["env", f"LD_PRELOAD={power.build(lab.folder)}"]
        archive = Archive(lab)
        stock.lay(self, HOME, stock.names("cold", 1500, ["inventory"]))
        with archive.filling():
            for n in range(ROUNDS):
                self._round(self._lay_secrets(n), archive)
        self.service.full_service(now())

    def _round(self, secrets: dict[str, str], archive: Archive) -> None:
        lab = self.lab
        stock.lay(self, HOME, stock.names("warm", 100, ["inventory"]))
        # All at once, so that no replica can make up for another.
        lab.kill(lab.hosts)
        together(self._deal_and_unplug, lab.hosts)
        together(self._start, lab.hosts)
        for host in lab.hosts:
            mended = partial(self.service.unmended, host)
            self.service.demand("FULL_SERVICE", str(host), mended, now() + RECOVERY)
        self.expect("ERASURE_PROCEEDS", self._holders(secrets), "no disk had the states")
        words = ("history", "erase", *secrets, "--archive", archive.place)
        erase = partial(lab.refusal, lab.hosts[0], *words)
        self.service.demand("ERASURE_PROCEEDS", "history erase", erase, now() + RECOVERY)
        left = self._holders(secrets)
        self.expect("ERASED_IS_ON_NO_DISK", not left, *left)

    def _lay_secrets(self, round_number: int) -> dict[str, str]:
        game = steps.opened(self, HOME, record=Record())
        keys = stock.names(f"secret{round_number}", 24, ["inventory"])
        saves = together(lambda key: game.save(steps.create(game, key), release=True), keys)
        game.close()
        return {save.key: save.state for save in saves}

    def _holders(self, secrets: dict[str, str]) -> list[Path]:
        wanted = set(secrets.values())

        def holds(file: Path) -> bool:
            with suppress(OSError):
                return not wanted.isdisjoint(states.within(file.read_bytes()))
            return False

        return [file for host in self.lab.hosts for file in host.data.rglob("*") if holds(file)]

    def _start(self, host: Host) -> None:
        """Half of the hosts go back to yet another number."""
        if self._dice.random() < 0.5:
            self._choose_loops(host)
        power.watch(host.data)
        self.lab.start(host)

    def _choose_loops(self, host: Host) -> None:
        file = host.data.with_name("host.json")
        keys = json.loads(file.read_text())
        loops = self._dice.choice([count for count in range(1, 5) if count != keys["loops"]])
        file.write_text(json.dumps(keys | {"loops": loops}))

    def _deal_and_unplug(self, host: Host) -> None:
        log = host.data.with_name("host.log")
        before = len(log.read_text())
        self._choose_loops(host)
        power.watch(host.data)

        def start() -> None:
            with suppress(LabError):  # It is killed on the way.
                self.lab.start(host)

        starting = threading.Thread(target=start)
        starting.start()
        while starting.is_alive() and DEALING not in log.read_text()[before:]:
            time.sleep(0.005)
        time.sleep(self._dice.uniform(0, 1.5))
        power.stall(host.data)
        time.sleep(0.05)
        host.pid = _process_of(host)
        self.lab.kill([host])
        starting.join()
        host.killed = True
        said = log.read_text()[before:]
        undone = power.cut(host.data, self._dice)
        midway = DEALING in said and "is listening" not in said
        self.record.note(f"{host} is unplugged, midway: {midway}; {dict(undone)}")
        if midway:
            self.expect("DEAL_IS_INTERRUPTED", True)


def _process_of(host: Host) -> int:
    """The lab may not have listed it yet."""
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if bytes(host.data.with_name("host.json")) in (process / "cmdline").read_bytes():
                return int(process.name)
    raise LabError(f"{host} has ended by itself")
