"""Copies of a lone one-host cluster are started beside the original, whose owner goes on saving."""

import json
import subprocess
import time
import uuid
from dataclasses import replace
from typing import ClassVar

from .. import group, machines, steps, stock
from ..crew import until
from ..lab import Host, LabError
from ..record import Record, now
from ..service import RECOVERY
from ..session import Session
from ..stage import Stage
from .stranger import free_addresses

HOME, KEY = "use", "inventory/held"
WATCH = 15  # Seconds: longer than the lease that the copy has on record.


class Cloned(Stage):
    topology = group.plain({HOME: 1}, replicas=1) | {"shards": 2, "quota": "256MiB"}
    promises: ClassVar = {"A copy is no second cluster": ["COPY_GRANTS_NOTHING", "OWNER_SAVES_ON"]}
    one_group = False

    def play(self) -> None:
        (original,) = self.lab.hosts
        owner = steps.opened(self, HOME)
        holding = steps.create(owner, KEY)
        for where in ("folder", "machine"):
            machines.snapshot([original], where)
            copy, process = self._start_copy(original, where)
            with process:
                try:
                    self._watch(copy, where)
                finally:
                    process.kill()
            self.expect("OWNER_SAVES_ON", (save := owner.save(holding)).ok, where, save)
        owner.close()

    def _start_copy(self, original: Host, where: str) -> tuple[Host, subprocess.Popen[bytes]]:
        """In another folder, or at the same path of another machine."""
        data, folder = original.data.with_name(where), original.data.parent
        listen, http = free_addresses()
        settings = json.loads((folder / "host.json").read_text()) | {"listen": listen, "http": http}
        prefix = []
        if where == "machine":
            (folder / "boot").write_text(f"{uuid.uuid4()}\n")
            (folder / "run").mkdir()
            prefix = machines.booted(folder, str(uuid.uuid4()))
            prefix += ["sh", "-c", f'mount --bind "$0" {original.data} && exec "$@"', str(data)]
        else:
            settings["data"] = where
        (file := folder / f"{where}.json").write_text(json.dumps(settings))
        with (folder / "host.log").open("a") as log:
            line = prefix + self.lab.line("host", str(file))
            process = subprocess.Popen(line, stdout=log, stderr=log)
        return replace(original, url=original.url.rpartition("/")[0] + f"/{http}"), process

    def _watch(self, copy: Host, where: str) -> None:
        if failure := until(lambda: self.lab.get(copy, "/live").message, now() + RECOVERY):
            raise LabError(f"the copy did not start: {failure}")
        rival, calls, end = Session(self.lab, Record(), HOME, "rival"), [], now() + WATCH
        rival.only = [copy]
        while now() < end:
            calls.append(rival.activate(KEY) if rival.live else rival.open())
            time.sleep(0.5)
        rival.go_silent()
        self.record.note(f"a copy in another {where}: {stock.outcomes(calls[::-1])}")
        grants = [call for call in calls if call.ok and call.key]
        self.expect("COPY_GRANTS_NOTHING", not grants, where, *grants[:1])
