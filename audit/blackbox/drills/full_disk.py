"""Another program takes every last byte of the hosts' file systems."""

import errno
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import ClassVar

from .. import group, stock
from ..crew import Crew, together
from ..faults import demand_alive, restart
from ..lab import Host, LabError
from ..record import now
from ..service import RECOVERY
from ..session import Session, held
from ..stage import Stage

HOME = "use"


class FullDisk(Stage):
    topology = group.plain({HOME: 4})
    promises: ClassVar = {
        "A full disk": [
            "ONE_FULL_DISK_IS_AVOIDED",
            "READS_GO_ON",
            "NO_HOST_CRASHES",
            "RESERVE_RETURNS",
            "GRANT_SEES_EVERYTHING",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        hosts, dice = self.lab.hosts, self.dice("disks")
        with self._small_disks():
            with self.load():
                self.await_residents([HOME])
                keys = stock.lay(self, HOME, stock.names("cold", 100))
                with self._kept_full(dice.sample(hosts, 1)):
                    time.sleep(5)
                    for key in keys[::10]:
                        cycle = partial(self.service.cycle, key, HOME)
                        self.service.demand(
                            "ONE_FULL_DISK_IS_AVOIDED", key, cycle, now() + RECOVERY
                        )
                self._await_reserves()
                self.await_residents([HOME])

                self.record.note("fill every disk once")
                together(self._fill, hosts)
                time.sleep(3)
                for key in keys[::10]:
                    self.service.demand("READS_GO_ON", key, partial(self._read, key), now() + 5)
                with self._kept_full(hosts):
                    time.sleep(12)
                    restart(self.lab, self.record, dice.sample(hosts, dice.choice((1, 2, 4))))
                    time.sleep(5)
                healed = now()
            self.service.full_service(healed)
            self._await_reserves()

    def _read(self, key: str) -> str:
        session = Session(self.lab, self.record, HOME, "reader")
        call = session.open()
        if call.ok:
            call = grant = session.activate(key)
            for op in ("read", "release"):
                if call.ok:
                    call = session.do(op, held(grant))
        session.close()
        return "" if call.ok else str(call)

    def _await_reserves(self) -> None:
        def missing() -> str:
            return ",".join(
                str(h) for h in self.lab.hosts if not (self._disk(h) / "RESERVE").exists()
            )

        self.service.demand("RESERVE_RETURNS", "with space freed", missing, now() + RECOVERY)

    @contextmanager
    def _kept_full(self, hosts: list[Host]) -> Iterator[None]:
        self.record.note(f"keep full the disks of {','.join(map(str, hosts))}")
        with Crew() as crew:
            for host in hosts:
                crew.repeat(partial(self._fill, host), 0.02)
            yield
        demand_alive(self.record, hosts)
        for host in hosts:
            (self._disk(host) / "filler").unlink()
        self.record.note("free them")

    def _fill(self, host: Host) -> None:
        with (self._disk(host) / "filler").open("ab", buffering=0) as filler:
            try:
                while True:
                    filler.write(bytes(group.MIB))
            except OSError as failure:
                if failure.errno != errno.ENOSPC:
                    raise

    def _disk(self, host: Host) -> Path:
        return Path(f"/proc/{self._mounter}/root{host.data}")

    @contextmanager
    def _small_disks(self) -> Iterator[None]:
        """Moves each host to a tmpfs of its own, in a namespace that only this lab sees."""
        mount = 'for d; do mount -t tmpfs -o size=192m tmpfs "$d" || exit; done; echo; cat'
        line = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, "sh"]
        line += [str(host.data) for host in self.lab.hosts]
        with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as mounter:
            assert mounter.stdout
            if not mounter.stdout.readline():
                raise LabError("small disks need `unshare --map-root-user --mount` to work")
            self._mounter = mounter.pid

            def move() -> None:
                for host in self.lab.hosts:
                    # The reserve was sized for the larger disk.
                    ignore = shutil.ignore_patterns("RESERVE")
                    shutil.copytree(host.data, self._disk(host), ignore=ignore, dirs_exist_ok=True)

            enter = ["nsenter", "--user", "--mount", "--preserve-credentials"]
            self.lab.prefix = [*enter, f"--target={mounter.pid}"]
            try:
                restart(self.lab, self.record, self.lab.hosts, move)
                # A cluster whose folders were copied waits for an operator's word.
                words = ("cluster", "recover", "--current")
                answer = partial(self.lab.refusal, self.lab.hosts[0], *words)
                self.service.demand("FULL_SERVICE", "after the move", answer, now() + RECOVERY)
                yield
            finally:
                self.lab.prefix = []
