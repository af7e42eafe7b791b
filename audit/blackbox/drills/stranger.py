"""A second group, with a cluster of the same name and the same authority, is at a seed address."""

import os
import shutil
import signal
import socket
import subprocess
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import ClassVar

from .. import group
from ..crew import until
from ..lab import Host, Lab, LabError
from ..record import now
from ..service import RECOVERY
from ..stage import Stage

HOME = "use"
TEMPTATION = 12  # Seconds in which a wrong choice could be made.


class Stranger(Stage):
    topology = group.plain({HOME: 3})
    promises: ClassVar = {
        "A stranger at a seed address": [
            "STAYS_OUT",
            "SAYS_WHY_IT_WAITS",
            "JOINS_ITS_OWN",
            "FOUNDING_IS_REFUSED",
        ]
    }

    def play(self) -> None:
        with ExitStack() as self._running:
            self._theirs = theirs = Lab(
                self.lab.folder.with_name("theirs"), self.lab.tls, self.lab.release
            )
            if self.lab.tls:
                (theirs.folder / "certs").mkdir(parents=True)
                for file in (self.lab.folder / "certs").glob("authority.*"):
                    shutil.copy(file, theirs.folder / "certs")
            self._running.callback(theirs.down)
            theirs.up(self.topology)
            self._blank_hosts()
            self._new_clusters()
            roster = self._roster(theirs)
            self.expect("STAYS_OUT", len(roster) == len(theirs.hosts), "their roster:", roster)

    def _blank_hosts(self) -> None:
        stranger, ours = self._theirs.hosts[0], self.lab.hosts
        for host in ours:
            host.signal(signal.SIGSTOP)
        misled = self._start(HOME, "h4", [stranger, *ours[:2]])
        self._must_wait(misled, stranger)
        for host in ours:
            host.signal(signal.SIGCONT)
        # One seed that leads elsewhere keeps it out, until an operator corrects its --join.
        self._must_wait(misled, stranger)
        misled.signal(signal.SIGKILL)
        os.waitid(os.P_PID, misled.pid, os.WEXITED | os.WNOWAIT)
        corrected = self._start(HOME, "h4", ours[:2])

        def absent() -> str:
            return "" if corrected.name in self._roster(self.lab) else str(self._view(corrected))

        self.service.demand("JOINS_ITS_OWN", str(corrected), absent, now() + RECOVERY)
        self._must_wait(self._start(HOME, "h5", [stranger, ours[0]]), stranger)

    def _must_wait(self, host: Host, stranger: Host) -> None:
        time.sleep(TEMPTATION)
        view = self._view(host)
        self.expect("STAYS_OUT", view.get("formed") is False, host, view)
        self.expect("SAYS_WHY_IT_WAITS", "127.0.0.1:" in str(view.get("problem")), host, view)
        self.record.note(f"{host}, near {stranger.address}, says: {view.get('problem')}")

    def _new_clusters(self) -> None:
        torn = self._start("deu", "h1", [self._theirs.hosts[0], self.lab.hosts[0]])
        silent = self._start("swe", "h1", [])
        lonely = self._start("jpn", "h1", [silent])
        for host in (torn, lonely):
            status, said = self.lab.operate(host, "cluster", "init", "--shards", "4")
            if status:
                raise LabError(f"cluster init at {host}: {said}")
        silent.signal(signal.SIGSTOP)
        time.sleep(TEMPTATION)
        for host, refusal in ((torn, "CONFLICT"), (lonely, "UNAVAILABLE")):
            status, said = self.lab.operate(host, "config", "inject", host.cluster, "--after", "0")
            self.expect("FOUNDING_IS_REFUSED", status == 1 and refusal in said, host, said)
            held = self.lab.get(host, "/v1/config").body
            self.expect("STAYS_OUT", held.get("version") == 0, host, held)
        # Its one host cannot be the escrows' standby.
        self.change(partial(self.operators.add, HOME, torn.cluster, force=True))
        inactive = partial(self.service.inactive, torn)
        self.service.demand("JOINS_ITS_OWN", str(torn), inactive, now() + RECOVERY)

    def _view(self, host: Host) -> dict[str, object]:
        return self.lab.get(host, "/v1/cluster").body

    def _roster(self, lab: Lab) -> list[str]:
        return [host["name"] for host in lab.get(lab.hosts[0], "/v1/cluster").body.get("hosts", [])]

    def _start(self, cluster: str, name: str, seeds: list[Host]) -> Host:
        folder = self.lab.folder.with_name("blank") / "hosts" / cluster / name
        folder.mkdir(parents=True, exist_ok=True)
        listen, http = free_addresses()
        line = self.lab.line("host", "--cluster", cluster, "--name", name, "--tag", f"rack={name}")
        line += ["--data", str(folder / "data"), "--listen", listen, "--http", http]
        line += [word for seed in seeds for word in ("--join", seed.address)]
        if self.lab.tls:
            certs, file = str(self.lab.folder / "certs"), str(folder / "host.pem")
            Path(file).unlink(missing_ok=True)
            self.lab.tenure("certs", "host", f"{cluster}/{name}", "--dir", certs, "--out", file)
            line += ["--tls", file]
        with (folder / "host.log").open("w") as log:
            process = self._running.enter_context(subprocess.Popen(line, stdout=log, stderr=log))
        self._running.callback(process.kill)
        url = f"{'https' if self.lab.tls else 'http'}://{http}"
        host = Host(cluster, name, name, listen, url, folder / "data", process.pid)
        if until(lambda: "" if self.lab.get(host, "/v1/cluster").ok else "deaf", now() + RECOVERY):
            raise LabError(f"{host} does not start: {(folder / 'host.log').read_text()[-600:]}")
        return host


def free_addresses() -> list[str]:
    with (
        socket.create_server(("127.0.0.1", 0)) as one,
        socket.create_server(("127.0.0.1", 0)) as two,
    ):
        return [f"127.0.0.1:{server.getsockname()[1]}" for server in (one, two)]
