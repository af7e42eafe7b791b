"""Does to a dead host's folder what a power cut may, by the journal that `../unsynced.c` kept.

Only what fsync(2) promises is spared: a file's bytes and size once that same file was synced, and
a name once its directory was. Each other sector and name goes back to any state that it had since.
"""

import fcntl
import random
import shutil
import struct
import subprocess
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

from .judge.tally import grouped
from .lab import ROOT, LabError

HEAD = struct.Struct("5q")
BYTES, NAME, SYNC = range(3)
UNITS = (512, 4096)  # What a device writes whole or not at all.
CHANCES = (1.0, 0.5, 0.5, 0.1)  # That a unit or a name lacks its last change.


@dataclass(frozen=True)
class Entry:
    position: int
    kind: int
    offset: int
    size: int
    body: memoryview


def build(folder: Path, name: str = "unsynced") -> Path:
    """Gives the library to preload."""
    library = folder / f"{name}.so"
    line = ["cc", "-O2", "-shared", "-fPIC", "-o", str(library), str(ROOT / f"audit/{name}.c")]
    done = subprocess.run(line, capture_output=True, text=True, check=False)
    if done.returncode:
        raise LabError(f"{name}.c does not compile: {done.stderr[-600:]}")
    return library


def watch(data: Path, slow: bool = False) -> None:
    """Begins a journal for the folder's next process. What it holds now counts as synced."""
    beside = data.with_name("unsynced")
    shutil.rmtree(beside, ignore_errors=True)
    beside.mkdir()
    (beside / "journal").touch()
    if slow:
        (beside / "slow").touch()


def stall(data: Path) -> None:
    """No more syncs end. Most are so short that a cut would otherwise seldom meet one."""
    (data.with_name("unsynced") / "stalled").touch()


def cut(data: Path, dice: random.Random) -> Counter[str]:
    """Counts the files and names that it changed."""
    with (data / "LOCK").open("a") as lock:
        # A killed process lets go of this only once its last thread has ended.
        fcntl.lockf(lock, fcntl.LOCK_EX)
    beside = data.with_name("unsynced")
    paths = {path.stat().st_ino: path for path in (*data.rglob("*"), *beside.iterdir())}
    unsynced = _unsynced((beside / "journal").read_bytes())
    chance = dice.choice(CHANCES)
    changed: Counter[str] = Counter()
    for inode, entries in unsynced.items():
        if entries[0].kind == BYTES:
            changed["files"] += _tear(paths[inode], entries, chance, dice)
    renames = (entry for entries in unsynced.values() for entry in entries if entry.kind == NAME)
    for name, entries in grouped(renames, lambda entry: Path(str(entry.body, "utf-8"))).items():
        if dice.random() < chance:
            name.unlink(missing_ok=True)
            if inode := dice.choice(entries).offset:
                name.hardlink_to(beside / str(inode))
            changed["names"] += 1
    return changed


def _unsynced(journal: bytes) -> dict[int, list[Entry]]:
    """By inode. An entry that the kill cut short is of a change that never began."""
    pending: defaultdict[int, list[Entry]] = defaultdict(list)
    position = 0
    while (start := position + HEAD.size) <= len(journal):
        kind, inode, offset, size, length = HEAD.unpack_from(journal, position)
        body = memoryview(journal)[start : start + length]
        if kind == SYNC:
            pending[inode] = [entry for entry in pending[inode] if entry.position >= offset]
        elif len(body) == length:
            pending[inode].append(Entry(position, kind, offset, size, body))
        position = start + length
    return {inode: entries for inode, entries in pending.items() if entries}


def _tear(file: Path, writes: list[Entry], chance: float, dice: random.Random) -> bool:
    before = file.read_bytes()
    unit = dice.choice(UNITS)

    def landed() -> int:
        return dice.randrange(len(writes)) if dice.random() < chance else len(writes)

    sizes = [*(write.size for write in writes), len(before)]
    room = max(*sizes, *(write.offset + len(write.body) for write in writes))
    data = bytearray(before.ljust(room, b"\0"))
    kept: defaultdict[int, int] = defaultdict(landed)  # How many of the writes each unit has.
    for number, write in reversed(list(enumerate(writes))):
        end = write.offset + len(write.body)
        for at in range(write.offset - write.offset % unit, end, unit):
            if number >= kept[at]:
                low, high = max(at, write.offset), min(at + unit, end)
                data[low:high] = write.body[low - write.offset : high - write.offset]
    after = data[: sizes[landed()]]
    file.write_bytes(after)
    return after != before
