"""Every replica loses power at once, and whole sectors at the end of each one's log are ruined."""

import threading
import time
from typing import ClassVar

from .. import disks, group, states, steps
from ..crew import together
from ..faults import sicken
from ..record import Call, Tampering, now
from ..service import RECOVERY
from ..session import Session
from ..stage import Stage

HOME = "use"
SECTOR, PAGE = 512, 4096
HEADER = 56  # Bytes that a write puts before its state, at the least.
LARGE = 5 * PAGE  # More than a commit mark can carry.
TO_THE_END = 16 * PAGE
TRIES = 6


class Sectors(Stage):
    topology = group.plain({HOME: 3}) | {
        "shards": 1,
        "settings": {"session-ttl": "4s", "host-lease": "3s", "standing": "6s"},
    }
    promises: ClassVar = {
        "A write that is cut short spares the one before it": [
            "SHARED_BYTES_ARE_GARBLED",
            "NEIGHBOUR_IS_SERVED",
            "GRANT_SEES_EVERYTHING",
        ],
        "A last write that is damaged past parity is never undone": [
            "LAST_WRITE_IS_DAMAGED",
            "DAMAGE_IS_REFUSED",
        ],
    }

    def play(self) -> None:
        shared = any(self._garble(f"inventory/shared-{n}") for n in range(TRIES))
        self.expect("SHARED_BYTES_ARE_GARBLED", shared, "no two writes shared a page")
        # Zeros to the end leave no later frame to show that the write had synced.
        for size in (PAGE, LARGE):
            for length in (2 * SECTOR, TO_THE_END):
                self._zero(f"inventory/last-{size}-{length}", size, length)

    def _garble(self, key: str) -> bool:
        """Ruins the first page of a write under way, if the last save is in it too."""
        hosts, owner = self.lab.hosts, steps.opened(self, HOME)
        first, second = steps.create(owner, key), steps.create(owner, f"{key}-next")
        together(lambda host: sicken(self.lab, self.record, host, "--disk 250ms"), hosts)
        time.sleep(2.5)
        saved, flying = owner.save(first, 900), states.fresh(900)
        owner.attempts = 1
        writing = threading.Thread(target=owner.write, args=(second, second.version + 1, flying))
        writing.start()
        while writing.is_alive() and not all(disks.locate(host, flying) for host in hosts):
            time.sleep(0.01)
        start = self._crash(owner)
        writing.join()
        answered = any(call.ok and call.state == flying for call in self.record.calls)
        spots = []
        for host in hosts:
            old, new = disks.locate(host, saved.state), disks.locate(host, flying)
            if old and new and old[0] == new[0]:
                offset = (new[1].start - HEADER) // PAGE * PAGE
                spots += [(new[0], offset)] * (offset < old[1].stop)
        shared = saved.ok and not answered and len(spots) == len(hosts)
        if shared:
            self.record.note(f"garble the page that {key} shares, on every host")
            for file, offset in spots:
                disks.overwrite(file, offset, self.dice(key).randbytes(PAGE))
        claim = self._restart_and_claim(key, start)
        self.expect("NEIGHBOUR_IS_SERVED", claim.ok, claim)
        return shared

    def _zero(self, key: str, size: int, length: int) -> None:
        owner = steps.opened(self, HOME)
        write = owner.save(steps.create(owner, key), size)
        start = self._crash(owner)
        places = [place for host in self.lab.hosts if (place := disks.locate(host, write.state))]
        for file, state in places:
            offset = (state.start // SECTOR + 2) * SECTOR
            disks.overwrite(file, offset, bytes(min(length, file.stat().st_size - offset)))
        self.record.note(f"zero {length} bytes of {key} on {len(places)} hosts")
        self.expect("LAST_WRITE_IS_DAMAGED", write.ok and len(places) == len(self.lab.hosts), write)
        claim = self._restart_and_claim(key, start)
        mended = claim.ok and claim.state == write.state
        self.expect("DAMAGE_IS_REFUSED", mended or claim.outcome == "UNAVAILABLE", write, claim)

    def _crash(self, owner: Session) -> float:
        start = now()
        self.lab.kill(self.lab.hosts)
        owner.go_silent()
        return start

    def _restart_and_claim(self, key: str, crashed: float) -> Call:
        self.record.tamperings += [Tampering(str(host), crashed, now()) for host in self.lab.hosts]
        together(self.lab.start, self.lab.hosts)
        reader = steps.opened(self, HOME)
        claim = steps.claim(reader, key, RECOVERY)
        reader.close()
        self.record.note(f"{key}: {claim.outcome} {claim.message}")
        return claim
