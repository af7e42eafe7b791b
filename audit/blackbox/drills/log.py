"""The log while it is swept: writes wait for every replica's sync, and outlast crashes."""

import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from typing import ClassVar

from .. import group, stock
from ..crew import Crew
from ..faults import restart
from ..lab import Host, LabError
from ..record import SlowDisk, now
from ..session import Session, held
from ..stage import Stage

HOME = "use"
DELAY = 0.1  # Seconds added to a sync: far more than a write takes, and less than any timeout.


class Log(Stage):
    # With no host to spare, every write needs all three. The quota makes segments small.
    topology = group.plain({HOME: 3}) | {"quota": "256MiB"}
    promises: ClassVar = {
        "Synced before it is acknowledged": ["SYNCED_FIRST"],
        "Sweeps lose nothing": ["LOG_IS_SWEPT", "GRANT_SEES_EVERYTHING", "FULL_SERVICE"],
    }

    def play(self) -> None:
        dice = self.dice("crashes")
        with Crew() as crew:
            stock.lay(self, HOME, stock.names("cold", 200))
            for n in range(8):
                crew.repeat(partial(self._churn, f"inventory/hot-{n}"), 0.05)
            for host in self.lab.hosts:
                with self._slow(host):
                    time.sleep(4)
            for n in range(4):
                # Records that a sweep must carry along, between those that it drops.
                stock.touch(self, HOME, stock.names(f"cold-{n}", 25), create=True)
                self.service.demand("LOG_IS_SWEPT", "under churn", self._unswept, now() + 60)
                time.sleep(dice.uniform(0, 2))
                restart(self.lab, self.record, self.lab.hosts)
            healed = now()
        self.service.full_service(healed)

    def _unswept(self) -> str:
        return "" if self.lab.count("store_swept") else "no host has finished a sweep"

    def _churn(self, key: str) -> None:
        session = Session(self.lab, self.record, HOME, "churner")
        if session.open().ok:
            # A crash can leave the object with a session that was closed in vain.
            grant = session.activate(key, create=True)
            if not grant.ok:
                grant = session.activate("inventory")
            if grant.ok:
                holding = held(grant)
                all(session.save(holding, size).ok for size in (64, 60_000, 1024, 30_000) * 8)
            session.close()

    @contextmanager
    def _slow(self, host: Host) -> Iterator[None]:
        inject = f"inject=fdatasync,fsync:delay_enter={int(DELAY * 1e6)}"
        line = ["strace", "-f", "-o", "/dev/null", "-e", "fdatasync,fsync", "-e", inject]
        with subprocess.Popen([*line, "-p", str(host.pid)], stderr=subprocess.PIPE) as tracer:
            try:
                assert tracer.stderr
                if b"attached" not in (said := tracer.stderr.readline()):
                    raise LabError(f"strace cannot slow the syncs of {host}: {said.decode()}")
                time.sleep(0.5)
                self.record.note(f"slow the syncs of {host}")
                start = now()
                yield
                self.record.slow_disks.append(SlowDisk(str(host), start, now(), DELAY))
            finally:
                tracer.terminate()
