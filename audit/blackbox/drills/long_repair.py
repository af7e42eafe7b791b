"""Each host of a large shard is destroyed in turn, so that only copies made under load are left.

The cluster has cells, so the default throttle lets go of each copy after ten seconds. Just then its
source or its receiver is killed or paused.
"""

import itertools
import signal
import time
import zlib
from contextlib import suppress
from functools import partial
from typing import ClassVar

from .. import group, steps, stock
from ..crew import Crew, together, until
from ..lab import Host
from ..record import now
from ..stage import Stage

HOME, SHARDS, OBJECTS = "use", 160, 800
THROTTLE = 32 * group.MIB
LAPSED = 12 * THROTTLE


def _stored(host: Host) -> int:
    total = 0
    for file in host.data.rglob("*"):
        with suppress(OSError):
            total += file.stat().st_blocks * 512
    return total


class LongRepair(Stage):
    topology = group.plain({HOME: 30}) | {
        "clusters": {HOME: {"hosts": 30, "racks": 6}},
        "shards": SHARDS,
        "heap": "512MiB",
        "quota": "4GiB",
    }
    del topology["classes"]["escrow"], topology["classes"]["mail"]
    one_group = False  # Watching thirty hosts would take the load's time.
    promises: ClassVar = {
        "A copy that outlasts the throttle has every save": [
            "COPY_IS_INTERRUPTED",
            "REPAIR_FINISHES",
            "GRANT_SEES_EVERYTHING",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        lab, dice = self.lab, self.dice("keys")
        self.operators.watch(lab.hosts[0])
        names = (f"large-{n}" for n in itertools.count())
        in_one = (name for name in names if zlib.crc32(name.encode()) * SHARDS >> 32 == 0)
        keys = [f"inventory/{name}" for name in itertools.islice(in_one, OBJECTS)]
        together(self._fill, [keys[n::4] for n in range(4)])
        harms = self.dice("harms").sample(["source", "receiver", "pause"], 3)
        with Crew() as crew:
            # Saves make states small, so most of the objects are left alone.
            for ending in ("release", "release", "delete"):
                visit = partial(stock.touch, self, HOME, ending=ending, create=True)
                crew.repeat(lambda v=visit: v(dice.sample(keys[::8], 4)), 0.1)  # type: ignore[misc]
            for name, harm in zip(lab.replicas(HOME, keys[1]), harms, strict=True):
                self._destroy(lab.named(f"{HOME}/{name}"), keys[1], harm)
        self.service.full_service(now())

    def _fill(self, keys: list[str]) -> None:
        game = steps.opened(self, HOME)
        for key in keys:
            game.save(steps.create(game, key), group.MIB, release=True)
        game.close()

    def _destroy(self, host: Host, key: str, harm: str) -> None:
        lab = self.lab
        lab.switch_off([host])
        empty = [each for each in lab.hosts if _stored(each) < LAPSED]

        def filling() -> list[Host]:
            return [each for each in empty if _stored(each) > LAPSED]

        late = until(lambda: "" if filling() else "no host takes a copy", now() + 120)
        mended = partial(self.service.unmended, lab.leader(HOME)[0])
        self.expect("COPY_IS_INTERRUPTED", not late and mended(), late or "it had ended")
        for receiver in filling()[:1]:
            before = _stored(receiver)
            time.sleep(1)
            rate = (_stored(receiver) - before) // group.MIB
            roles = lab.replicas(HOME, key)
            self.record.note(f"{receiver} copies {rate} MiB a second; {roles}; harm: {harm}")
            source = next((name for name, role in roles.items() if "primary" in role), "")
            struck = receiver if harm == "receiver" or not source else lab.named(f"{HOME}/{source}")
            if harm == "pause":
                struck.signal(signal.SIGSTOP)
                time.sleep(6)
                struck.signal(signal.SIGCONT)
            else:
                lab.kill([struck])
                lab.start(struck)
        time.sleep(5)
        self.service.demand("REPAIR_FINISHES", f"after {host}", mended, now() + 180)
