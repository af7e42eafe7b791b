"""`history erase` is killed midway, and a game erases in a cluster that is then abandoned."""

import subprocess
import time
from functools import partial
from typing import ClassVar

from .. import group, steps, stock
from ..archiver import Archive
from ..crew import together
from ..record import Record, now
from ..service import RECOVERY
from ..session import Holding, held, path_of
from ..stage import Stage

HOME, DOOMED, OTHER = "use", "deu", "swe"
KILLS = 6


class Erasures(Stage):
    topology = group.plain(dict.fromkeys((HOME, DOOMED, OTHER), 3)) | {
        "shards": 4,
        "settings": {"standing": "8s", "isolation-limit": "8s", "host-lease": "3s"},
    }
    topology["classes"]["inventory"]["history"] = True
    promises: ClassVar = {
        "An erasure that stops makes no object": ["ERASURE_MAKES_NO_OBJECT"],
        "An erasure that succeeded outlives its cluster": [
            "ERASURE_PROCEEDS",
            "ERASED_STAYS_ERASED",
            "THE_REST_IS_RESTORED",
        ],
    }

    def play(self) -> None:
        self._archive = Archive(self.lab)
        with self._archive.filling():
            for n in range(KILLS):
                self._kill_an_erasure(stock.names(f"absent{n}", 50), 0.8 + 0.25 * n)
            self._erase_and_abandon()

    def _kill_an_erasure(self, keys: list[str], seconds: float) -> None:
        words = ("history", "erase", *keys, "--archive", self._archive.place)
        line = self.lab.operators_line(self.lab.hosts[0], *words)
        with subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as erase:
            time.sleep(seconds)
            erase.kill()
        time.sleep(1)
        for look in together(steps.opened(self, HOME, record=Record()).look, keys):
            self.expect("ERASURE_MAKES_NO_OBJECT", not look.ok, look)

    def _erase_and_abandon(self) -> None:
        lab, host = self.lab, self.lab.hosts[0]
        keys = stock.lay(self, DOOMED, stock.names("player", 12) + ["inventory", "escrow"] * 6)
        self.dice("erased").shuffle(keys)
        backup = str(lab.folder.with_name("backup"))
        steps.require(self, host, "backup", backup)
        game = steps.opened(self, DOOMED, record=Record())
        holdings = [held(steps.claim(game, key, RECOVERY)) for key in keys[:24]]

        def erased(holding: Holding) -> bool:
            body = {"session": game.id, "epoch": str(holding.epoch), "erase": True}
            url = lab.of(DOOMED)[0].url
            return lab.game_server.call(url, "POST", path_of(holding.key) + "/delete", body).ok

        # Twelve just before the cut, and twelve behind it.
        done = together(erased, holdings[:12])
        rest = lab.of(HOME) + lab.of(OTHER)
        together(lambda each: lab.cut_at(each, (lab.of(DOOMED), rest)), lab.of(DOOMED))
        self.expect("ERASURE_PROCEEDS", all(done), done)
        done += together(erased, holdings[12:])
        self.record.note(f"{sum(done[12:])} erasures succeed behind the cut")
        lab.switch_off(lab.of(DOOMED))
        game.go_silent()
        self.change(partial(self.operators.retire, HOME, DOOMED))
        self.change(partial(self.operators.abandon, HOME, DOOMED))
        self.await_handover("after the abandonment")
        words = ("restore", backup, "--overwrite", "--archive", self._archive.place)
        attempt = partial(lab.refusal, host, *words)
        self.service.demand("THE_REST_IS_RESTORED", "restore", attempt, now() + RECOVERY)
        looks = together(steps.opened(self, HOME, record=Record()).look, keys)
        for look, success in zip(looks, done, strict=False):
            self.expect("ERASED_STAYS_ERASED", not (success and look.ok), look)
        for look in looks[24:]:
            self.expect("THE_REST_IS_RESTORED", look.ok, look)
