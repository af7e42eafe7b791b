"""Looks into the hosts' data folders, and damages them."""

import random
import re
import time
from contextlib import suppress
from pathlib import Path

from . import group, states
from .lab import Host, Lab
from .record import Call, Copy, Search, now

STANDBYS = {"inventory": 0, "escrow": 1}  # How many other clusters a write waits for.
MTIME_TICK = 0.05  # Seconds by which a file's time may lag behind the clock.


def unfit(lab: Lab) -> set[str]:
    """The hosts that break a strict rule just now."""
    full = used(lab.named(group.SMALL)) > group.SMALL_QUOTA - group.MIN_FREE
    return {group.BANNED, group.SMALL} if full else {group.BANNED}


def search(lab: Lab, home: str, write: Call, began: float, unfit_before: set[str]) -> Search:
    """The home is read first, so that a late copy has as little time as possible to arrive.

    `began` is the time of the write's first attempt, which may be the one that saved it.
    """
    excluded = unfit_before & unfit(lab)
    standbys = STANDBYS[write.key.split("/")[0]]
    hosts = lab.of(home) + [host for host in lab.hosts if standbys and host.cluster != home]
    needle = states.content(write.state)
    since = time.time() - (now() - began) - MTIME_TICK
    copies = tuple(
        Copy(host.cluster, host.rack, host.name)
        for host in hosts
        if str(host) not in excluded and _has(host, needle, since)
    )
    return Search(write, now(), home, standbys, copies)


def _has(host: Host, needle: bytes, since: float) -> bool:
    """Reads only the files written since that wall-clock time, so as not to stall its caller.

    A compaction may move the record into a file that has been read, so those that changed
    meanwhile are read once more.
    """
    for changed in (since, time.time() - MTIME_TICK):
        for file in _files(host):
            with suppress(FileNotFoundError):
                if file.stat().st_mtime >= changed and needle in file.read_bytes():
                    return True
    return False


def mentions(host: Host, needle: bytes) -> bool:
    return _has(host, needle, 0)


def survey(hosts: list[Host], writes: list[Call]) -> list[Search]:
    """Looks for many writes at once, on stopped hosts of one cluster."""
    copies = [(Copy(host.cluster, host.rack, host.name), _states(host)) for host in hosts]
    return [
        Search(
            write, now(), hosts[0].cluster, 0, tuple(c for c, has in copies if write.state in has)
        )
        for write in writes
    ]


def _states(host: Host) -> set[str]:
    return {name for file in _files(host) for name in states.within(_read(file))}


def corrupt(host: Host, dice: random.Random) -> str:
    """Inverts some bytes of one file, short of the zeros that it may be padded with."""
    written = {file: len(_read(file).rstrip(b"\0")) for file in _files(host)}
    files = [file for file, size in written.items() if size]
    if not files:
        return "nothing"
    file = dice.choices(files, [4 if f.name.startswith("log-") else 1 for f in files])[0]
    offsets = [dice.randrange(written[file]) for _ in range(dice.choice((1, 3, 40)))]
    with file.open("r+b") as opened:
        for offset in offsets:
            opened.seek(offset)
            byte = opened.read(1)[0]
            opened.seek(offset)
            opened.write(bytes([byte ^ 0xFF]))
    return f"{len(offsets)} bytes of {file.name}"


def flip(host: Host, state: str, dice: random.Random) -> bool:
    """Flips one bit wherever the host has the state, or just before it. Whether it had it."""
    needle, flipped = states.content(state), False
    for file in _files(host):
        data = bytearray(_read(file))
        for found in re.finditer(re.escape(needle), bytes(data)):
            data[found.start() + dice.randrange(-40, len(needle))] ^= 1 << dice.randrange(8)
            file.write_bytes(data)
            flipped = True
    return flipped


def smudge(host: Host, state: str, stretch: int, dice: random.Random) -> bool:
    """Inverts so many bytes in a row, in the state or just before it. Whether the host had it."""
    needle = states.content(state)
    for file in _files(host):
        data = bytearray(_read(file))
        if (found := data.find(needle)) >= 0:
            at = found + dice.randrange(-40, len(needle) - stretch)
            data[at : at + stretch] = bytes(byte ^ 0xFF for byte in data[at : at + stretch])
            file.write_bytes(data)
            return True
    return False


def locate(host: Host, state: str) -> tuple[Path, range] | None:
    """Where the host's log has the state."""
    needle = states.content(state)
    for file in _files(host):
        if file.name.startswith("log-") and (found := _read(file).find(needle)) >= 0:
            return file, range(found, found + len(needle))
    return None


def overwrite(file: Path, offset: int, data: bytes) -> None:
    with file.open("r+b") as opened:
        opened.seek(offset)
        opened.write(data)


def used(host: Host) -> int:
    total = 0
    for file in _files(host):
        with suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


def _files(host: Host) -> list[Path]:
    try:
        return sorted((host.data / "files").iterdir())
    except FileNotFoundError:
        return []


def _read(file: Path) -> bytes:
    try:
        return file.read_bytes()
    except FileNotFoundError:
        return b""
