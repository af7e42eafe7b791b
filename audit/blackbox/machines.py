"""Gives each host a machine of its own, to reboot, or to put back from a snapshot of its device."""

import shutil
import signal
import uuid
from copy import copy
from pathlib import Path

from .crew import together
from .lab import Host, Lab

BOOTED = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'


class Machines:
    def __init__(self, lab: Lab) -> None:
        self._lab = lab

    def start(self, hosts: list[Host]) -> None:
        """In the boot that each last ran in."""
        together(self._start, hosts)

    def switch_off(self, hosts: list[Host]) -> None:
        """They next start in a new boot."""
        self._lab.kill(hosts)
        for host in hosts:
            shutil.rmtree(_memory(host), ignore_errors=True)
            (_memory(host) / "run").mkdir(parents=True)
            (_memory(host) / "boot").write_text(f"{uuid.uuid4()}\n")

    def _start(self, host: Host) -> None:
        lab, memory = copy(self._lab), _memory(host)
        if memory.exists():
            lab.prefix = booted(memory)
        lab.start(host)


def booted(memory: Path, machine: str = "") -> list[str]:
    """What a command runs under, to see that folder's `boot` and `run` as its machine's."""
    line = ["unshare", "--map-root-user", "--mount", "sh", "-c", BOOTED, str(memory / "boot")]
    named = [f"TENURE_MACHINE={machine}"] if machine else []
    return [*line, "env", f"RUNTIME_DIRECTORY={memory / 'run'}", *named]


def snapshot(hosts: list[Host], name: str = "snapshot") -> None:
    """Of one instant."""
    together(lambda host: host.signal(signal.SIGSTOP), hosts)
    together(lambda host: shutil.copytree(host.data, host.data.with_name(name)), hosts)
    together(lambda host: host.signal(signal.SIGCONT), hosts)


def put_back(hosts: list[Host], name: str = "snapshot") -> None:
    """Into the same inodes, and only what differs, so that no file's times give it away."""
    for host in hosts:
        files, saved = host.data / "files", host.data.with_name(name) / "files"
        for file in files.iterdir():
            if not (saved / file.name).exists():
                file.unlink()
        for old in saved.iterdir():
            file, data = files / old.name, old.read_bytes()
            if not file.exists() or file.read_bytes() != data:
                file.write_bytes(data)


def _memory(host: Host) -> Path:
    return host.data.with_name("memory")
