"""A simulated cut spares all that was synced, and can take all that was not."""

import os
import random
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from blackbox import power

PRELUDE = """
import os, sys
data = sys.argv[1]
def made(name, content):
    file = os.open(f"{data}/{name}", os.O_CREAT | os.O_TRUNC | os.O_WRONLY)
    os.write(file, content)
    os.fsync(file)
    return file
a, b = made("a", b"a" * 1024), made("b", b"b")
os.fsync(folder := os.open(data, os.O_RDONLY))
"""
OLD = b"a" * 1024


@unittest.skipUnless(sys.platform == "linux" and shutil.which("cc"), "needs Linux and cc")
class PowerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()
        self.preloaded = os.environ | {"LD_PRELOAD": str(power.build(self.folder))}

    def outcomes(self, program: str) -> set[bytes | None]:
        """What the file `a` holds after the program and a cut, on many seeds."""
        found: set[bytes | None] = set()
        for seed in range(40):
            data = Path(tempfile.mkdtemp(dir=self.folder)) / "data"
            data.mkdir()
            power.watch(data)
            line = [sys.executable, "-S", "-c", PRELUDE + program, str(data)]
            subprocess.run(line, env=self.preloaded, check=True)
            power.cut(data, random.Random(seed))
            found.add((data / "a").read_bytes() if (data / "a").exists() else None)
        return found

    def test_a_synced_write_stays(self) -> None:
        self.assertEqual(self.outcomes("os.pwrite(a, b'x', 1024); os.fdatasync(a)"), {OLD + b"x"})

    def test_another_files_sync_covers_nothing(self) -> None:
        self.assertIn(OLD, self.outcomes("os.pwrite(a, b'x', 0); os.fdatasync(b)"))

    def test_a_write_is_torn_between_sectors(self) -> None:
        old, new = b"a" * 512, b"x" * 512
        torn = self.outcomes("os.pwrite(a, b'x' * 1024, 0)") - {old + old, new + new}
        self.assertTrue(torn)
        self.assertLessEqual(torn, {old + new, new + old})

    def test_a_file_can_grow_without_its_bytes(self) -> None:
        self.assertEqual(self.outcomes("os.write(a, b'x')"), {OLD, OLD + b"\0", OLD + b"x"})

    def test_a_name_needs_its_directorys_sync(self) -> None:
        rename = "os.rename(f'{data}/b', f'{data}/a')"
        self.assertEqual(self.outcomes(rename), {OLD, b"b"})
        self.assertEqual(self.outcomes(f"{rename}; os.fsync(folder)"), {b"b"})
        self.assertEqual(self.outcomes("os.unlink(f'{data}/a')"), {OLD, None})
