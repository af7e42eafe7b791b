"""Hosts that run flat out lose power, and one of them the ends of its logs too."""

import json
import subprocess
import time
from functools import partial
from pathlib import Path
from typing import ClassVar

from .. import crowd, disks, group, power, steps, stock
from ..crew import Crew, together
from ..lab import Host
from ..record import Tampering, now
from ..service import RECOVERY
from ..stage import Stage

HOME, ROUNDS = "use", 4
RUINED_BYTES = 40_000  # More than a busy log keeps a second copy of.
WORKLOAD = {"mode": "cycles", "objects": 4000, "cycle-state": "8KiB", "escrow-share": 0}


class BusyCuts(Stage):
    topology = group.plain({HOME: 3}) | {"shards": 16, "loops": 2, "quota": "2GiB"}
    promises: ClassVar = {
        "A busy log loses no save, and no idle replica": [
            "CUT_IS_UNDER_LOAD",
            "GRANT_SEES_EVERYTHING",
            "NEVER_EMPTY_OR_OLDER",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        lab, dice = self.lab, self.dice("cuts")
        crowd.preload(self, WORKLOAD)
        stock.lay(self, HOME, stock.names("idle", 60, ["mail"]))
        workload = lab.folder.with_name("cycles.json")
        workload.write_text(json.dumps(WORKLOAD))
        line = lab.line("load", str(workload), "--dir", str(lab.folder), "--skip-preload")
        lab.kill(lab.hosts)
        lab.prefix = ["env", f"LD_PRELOAD={power.build(lab.folder)}"]
        self._start()
        for n in range(ROUNDS):
            session = steps.opened(self, HOME)
            holdings = [steps.create(session, k) for k in stock.names(f"hot{n}", 16, ["inventory"])]
            with subprocess.Popen(line, stdout=subprocess.DEVNULL) as load, Crew() as crew:
                for holding in holdings:
                    crew.repeat(partial(session.save, holding, 20_000), 0)
                time.sleep(dice.uniform(15, 20))
                self.expect("CUT_IS_UNDER_LOAD", load.poll() is None, "the load has ended")
                together(lambda host: power.stall(host.data), lab.hosts)
                start = now()
                lab.kill(lab.hosts)
                load.kill()
            session.go_silent()
            for host in lab.hosts:
                power.cut(host.data, dice)
            _ruin(victim := dice.choice(lab.hosts))
            self.record.tamperings.append(Tampering(str(victim), start, now()))
            self._start()
            self.service.full_service(now())

    def _start(self) -> None:
        for host in self.lab.hosts:
            power.watch(host.data)
        together(self.lab.start, self.lab.hosts)
        mended = partial(self.service.unmended, self.lab.hosts[0])
        self.service.demand("FULL_SERVICE", "repair is done", mended, now() + 2 * RECOVERY)


def _ruin(host: Host) -> None:
    """The end of the segments that were written last."""
    segments: list[Path] = sorted(host.data.rglob("*log-*"), key=lambda file: file.stat().st_mtime)
    for file in segments[-2:]:
        end = len(file.read_bytes().rstrip(b"\0"))
        disks.overwrite(file, max(0, end - RUINED_BYTES), bytes(min(end, RUINED_BYTES)))
