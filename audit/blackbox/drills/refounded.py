"""A group is destroyed, founded again at the same addresses and restored. Old clients live on."""

import json
import shutil
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import ClassVar

from .. import group, steps
from ..crew import Crew, together
from ..lab import LabError
from ..library import LibraryClient
from ..mail import MailSession, Part
from ..record import Call, Record, Restoration, now
from ..service import RECOVERY
from ..session import Holding, held
from ..stage import Stage

HOME = "use"
KINDS = ("inventory", "mail")
PAIRS = 16
SESSIONS = 40  # Old ones on HTTP, and as many in the Java client.
HAUNTING = 20  # Seconds in which the old clients could do harm.


class Refounded(Stage):
    topology = group.plain({HOME: 3}) | {"shards": 8}
    del topology["classes"]["escrow"]
    promises: ClassVar = {
        "No client of the old group acts in the new one": [
            "OLD_SESSION_IS_REFUSED",
            "NEW_OWNER_IS_UNDISTURBED",
        ],
        "Another group's restore finishes an atomic write": [
            "BACKUP_CATCHES_A_WRITE",
            "RESTORED_ALL_OR_NONE",
        ],
    }
    one_group = False

    def play(self) -> None:
        with ExitStack() as running:
            # First, so that their sessions are numbered like the new group's first ones.
            old_java, old_grants = self._java_owners(running, "old")
            olds = [steps.opened(self, HOME, record=Record()) for _ in range(SESSIONS)]
            start, folder = now(), self.lab.folder.with_name("backup")
            keys = self._back_up_amid_atomic_writes(folder)
            end = now()
            with old_java.paused():
                together(MailSession.go_silent, olds)
                steps.found_again(self)
                steps.require(self, self.lab.hosts[0], "restore", str(folder), "--revive-erased")
                new_java, new_grants = self._java_owners(running, "new")
                rival = steps.opened(self, HOME, record=Record())
                news = [steps.opened(self, HOME, record=Record()) for _ in range(2 * SESSIONS)]
                holdings = [steps.create(new, f"inventory/{new.label}") for new in news]
            with Crew() as crew:
                for grant in new_grants:
                    crew.repeat(partial(self._contest, rival, new_java, grant), 0.5)
                together(partial(self._haunt, holdings[0].key), olds)
                time.sleep(HAUNTING)
                for grant in old_grants:
                    glance, write = old_java.glance(grant), old_java.write(grant, 1)
                    refused = not glance.owned and not write.ok
                    self.expect("OLD_SESSION_IS_REFUSED", refused, glance, write)
                old_java.close()
            for grant in new_grants:
                self._contest(rival, new_java, grant)
                write = new_java.write(grant, 1)
                self.expect("NEW_OWNER_IS_UNDISTURBED", write.ok, write)
        for new, holding in zip(news, holdings, strict=True):
            claim, save = rival.activate(holding.key), new.save(holding)
            self.expect(
                "NEW_OWNER_IS_UNDISTURBED", claim.outcome == "OWNED" and save.ok, claim, save
            )
        restored = tuple(steps.claim(rival, key, RECOVERY) for key in keys)
        inboxes = tuple(rival.do("inbox", held(grant)) for grant in restored)
        self.record.restorations.append(Restoration(start, end, restored, False, inboxes))
        together(MailSession.close, [rival, *news])

    def _java_owners(self, running: ExitStack, label: str) -> tuple[LibraryClient, list[Call]]:
        """One process, in which each of many clients holds an object."""
        java = running.enter_context(LibraryClient(self.lab, Record(), HOME, label))
        grants = []
        for n in range(SESSIONS):
            java.add_client()
            grants.append(java.activate(f"inventory/{label}{n}"))
        if refused := [grant for grant in grants if not grant.ok]:
            raise LabError(f"not granted: {refused[0]}")
        return java, grants

    def _contest(self, rival: MailSession, owner: LibraryClient, grant: Call) -> None:
        claim, glance = rival.activate(grant.key), owner.glance(grant)
        kept = claim.outcome == "OWNED" and glance.owned and not glance.losses
        self.expect("NEW_OWNER_IS_UNDISTURBED", kept, claim, glance)

    def _haunt(self, key: str, old: MailSession) -> None:
        renewal, claim = old.renew(5)[0], old.activate(key, 1)
        refused = renewal.outcome == "SESSION_EXPIRED" and not claim.ok
        self.expect("OLD_SESSION_IS_REFUSED", refused, renewal, claim)
        old.close()

    def _back_up_amid_atomic_writes(self, folder: Path) -> list[str]:
        """Until a backup has a write that is decided but not yet applied. Gives the pairs' keys."""
        owner = steps.opened(self, HOME)
        pairs = [[steps.create(owner, f"{kind}/p{n}") for kind in KINDS] for n in range(PAIRS)]

        def write(pair: list[Holding]) -> None:
            owner.write_all([Part(holding) for holding in pair])

        def missed() -> str:
            shutil.rmtree(folder, ignore_errors=True)
            steps.require(self, self.lab.hosts[0], "backup", str(folder))
            one, other = (_versions(folder, kind) for kind in KINDS)
            return "" if other.items() - one.items() else "every pair's versions agree"

        with Crew() as crew:
            for pair in pairs:
                crew.repeat(partial(write, pair), 0)
            self.service.demand("BACKUP_CATCHES_A_WRITE", HOME, missed, now() + 2 * RECOVERY)
        owner.close()
        return [holding.key for pair in pairs for holding in pair]


def _versions(backup: Path, kind: str) -> dict[str, int]:
    lines = (
        line for file in backup.glob(f"{kind},*.jsonl") for line in file.read_bytes().splitlines()
    )
    return {row["id"]: row["version"] for row in map(json.loads, lines)}
