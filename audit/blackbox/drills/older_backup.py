"""Backups from before, amid and after an upgrade meet an erasure that is lost with its cluster."""

import time
from functools import partial
from typing import ClassVar

from .. import group, steps, stock
from ..crew import together
from ..lab import LabError
from ..record import Record, now
from ..service import RECOVERY
from ..session import held, path_of
from ..stage import Stage

HOME, DOOMED, OTHER = "use", "usc", "can"


class OlderBackup(Stage):
    topology = group.plain(dict.fromkeys((HOME, DOOMED, OTHER), 1), replicas=1) | {
        "shards": 2,
        "settings": {"standing": "8s", "isolation-limit": "8s", "host-lease": "3s"},
    }
    promises: ClassVar = {
        "After a loss, an older release's backup revives no erased object unasked": [
            "OLDER_BACKUP_IS_REFUSED",
            "ERASED_STAYS_ERASED",
            "THE_REST_IS_RESTORED",
        ]
    }
    needs_older = True

    def play(self) -> None:
        lab, host = self.lab, self.lab.of(HOME)[0]
        erased = stock.lay(self, DOOMED, [*stock.names("erased", 4), "inventory", "escrow"])
        kept = stock.lay(self, DOOMED, [*stock.names("kept", 4), "inventory", "escrow"])
        self._back_up("before")
        for each in lab.of(HOME) + lab.of(OTHER):
            steps.upgrade(self, each)
        self._back_up("amid")
        game = steps.opened(self, DOOMED, record=Record())
        for key in erased:
            epoch = held(steps.claim(game, key, RECOVERY)).epoch
            body = {"session": game.id, "epoch": str(epoch), "erase": True}
            url = lab.of(DOOMED)[0].url
            if not (done := lab.game_server.call(url, "POST", path_of(key) + "/delete", body)).ok:
                raise LabError(f"{key} was not erased: {done}")
        game.close()
        steps.upgrade(self, lab.of(DOOMED)[0])
        time.sleep(70)  # Until a minted id's tombstone may be forgotten.
        self._back_up("after")
        lab.switch_off(lab.of(DOOMED))
        self.change(partial(self.operators.retire, HOME, DOOMED))
        self.change(partial(self.operators.abandon, HOME, DOOMED))
        self.await_handover("after the abandonment")

        for name in ("before", "amid"):
            for option in ("--dry-run", "--overwrite"):
                said = lab.refusal(host, "restore", self._folder(name), option)
                self.expect("OLDER_BACKUP_IS_REFUSED", "--revive-erased" in said, name, said)
            self.record.note(said)
        reader = steps.opened(self, HOME, record=Record())
        # The protected class has had no loss.
        for words in (("before", "--class", "escrow", "--force"), ("after",)):
            self._restore(*words)
            for look in together(reader.look, erased):
                self.expect("ERASED_STAYS_ERASED", not look.ok, *words, look)
        for name, options in (("after", ()), ("before", ("--revive-erased",))):
            self._restore(name, *options)
            for look in together(reader.look, kept):
                self.expect("THE_REST_IS_RESTORED", look.ok and look.state, name, look)

    def _folder(self, name: str) -> str:
        return str(self.lab.folder.with_name(name))

    def _back_up(self, name: str) -> None:
        self._obey("backup", self._folder(name))

    def _restore(self, name: str, *options: str) -> None:
        self._obey("restore", self._folder(name), "--overwrite", *options)

    def _obey(self, *words: str) -> None:
        attempt = partial(self.lab.refusal, self.lab.of(HOME)[0], *words)
        self.service.demand("THE_REST_IS_RESTORED", " ".join(words), attempt, now() + RECOVERY)
