"""Gives each host a wall clock of its own, by `../stepped.c`."""

import struct
from copy import copy
from pathlib import Path

from . import power
from .crew import together
from .disks import overwrite
from .lab import Host, Lab


class Clocks:
    def __init__(self, lab: Lab) -> None:
        """Starts every host again, with a clock that is right so far."""
        self._lab = lab
        self._library = power.build(lab.folder, "stepped")
        for host in lab.hosts:
            _error(host).write_bytes(bytes(8))
        lab.kill(lab.hosts)
        together(self.start, lab.hosts)

    def start(self, host: Host) -> None:
        lab = copy(self._lab)
        lab.prefix = ["env", f"LD_PRELOAD={self._library}", f"CLOCK_ERROR={_error(host)}"]
        lab.start(host)

    def set(self, hosts: list[Host], wrong_by: float) -> None:
        for host in hosts:
            overwrite(_error(host), 0, struct.pack("q", round(wrong_by * 1000)))


def _error(host: Host) -> Path:
    return host.data.with_name("clock-error")
