"""Objects are granted where no standby hears of it. That cluster is retired dark, and returns."""

import base64
import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import ClassVar

from .. import group, states, steps, stock
from ..api import Answer
from ..crew import together
from ..record import Call, Record, now
from ..service import RECOVERY
from ..session import held, path_of
from .kept_copies import KeptCopies

SENDER, DARK, NEAR, FAR = CLUSTERS = "use", "usc", "can", "usw"
PLAIN = group.plain(dict.fromkeys(CLUSTERS, 1), replicas=1)
PLAIN["classes"]["escrow"]["standbys"] = {DARK: [NEAR, FAR], SENDER: [DARK, NEAR]}


def _epoch(answer: Answer) -> int:
    return int(struct.unpack(">3q", base64.urlsafe_b64decode(answer.body["tag"]))[1])


class UncopiedGrants(KeptCopies):
    topology = KeptCopies.topology | PLAIN | {"shards": 2}
    promises: ClassVar = {
        "An update at an heir outranks every grant of the dark cluster": [
            "GRANTED_UNCOPIED",
            "UPDATE_HAS_A_LATER_EPOCH",
            "OLD_OWNER_IS_REFUSED",
            "THE_REST_IS_KEPT",
        ]
    }

    def play(self) -> None:
        lab, dice = self.lab, self.dice("heir")
        dark, standbys = lab.of(DARK), lab.of(NEAR) + lab.of(FAR)
        keys = list(self.lay(SENDER, [*stock.names("mover", 12, ["escrow"]), *["escrow"] * 4]))
        # So that the claims need no directory.
        self.lay(SENDER, list(self.lay(DARK, keys)))
        game = steps.opened(self, DARK, record=Record())
        game.attempts = 1
        time.sleep(2)
        # The standbys hear that the objects are asked for, but not that they have come.
        lab.of(SENDER)[0].signal(signal.SIGSTOP)
        with ThreadPoolExecutor(len(keys)) as pool:
            asked = pool.map(game.activate, keys)
            time.sleep(0.5)
            for host in standbys:
                host.signal(signal.SIGSTOP)
            lab.of(SENDER)[0].signal(signal.SIGCONT)
            claims = list(asked)
        self.record.note(f"with the standbys paused: {stock.outcomes(claims)}")
        grants = [claim for claim in claims if claim.ok]
        self.expect("GRANTED_UNCOPIED", grants)
        epochs = {grant.key: grant.epoch for grant in grants}

        def again(grant: Call) -> None:
            if (claim := game.activate(grant.key, replaceOwn=True)).ok:
                epochs[claim.key] = claim.epoch

        together(again, grants[::2])
        lab.cut_at(dark[0], (dark, lab.of(SENDER) + standbys), (lab.of(SENDER) + standbys, dark))
        lab.kill(standbys)
        together(lab.start, standbys)
        heir = dice.choice([SENDER, NEAR, FAR])
        retire = partial(
            lab.refusal, lab.of(heir)[0], "config", "retire", DARK, "--heir", heir, "--strand"
        )
        self.service.demand("CHANGE_ACCEPTED", "retire", retire, now() + RECOVERY)
        if lab.release != lab.newest:  # The older release collects them.
            for key in epochs:
                self.service.demand(
                    "FULL_SERVICE", key, partial(self._unseen, key), now() + RECOVERY
                )
            together(partial(steps.upgrade, self), lab.hosts)
        saved: dict[str, str] = {}

        def update(key: str) -> str:
            url, path = lab.of(dice.choice([SENDER, NEAR, FAR]))[0].url, path_of(key)
            if not (seen := lab.game_server.call(url, "GET", f"{path}/look")).ok:
                return f"{seen.outcome} {seen.message}"
            state = states.fresh()
            body = {"tag": seen.body["tag"], "key": state, "state": states.encode(state)}
            if not (made := lab.game_server.call(url, "POST", f"{path}/update", body)).ok:
                return f"{made.outcome} {made.message}"
            later = _epoch(made) > epochs[key]
            self.expect("UPDATE_HAS_A_LATER_EPOCH", later, key, _epoch(made), "after", epochs[key])
            epochs[key], saved[key] = _epoch(made), state
            return ""

        for key in [*epochs, *list(epochs)[::3]]:
            self.service.demand("FULL_SERVICE", key, partial(update, key), now() + RECOVERY)
        lab.cut_at(dark[0])
        for _ in range(3):
            for write in together(lambda grant: game.save(held(grant)), grants):
                self.expect("OLD_OWNER_IS_REFUSED", not write.ok, write)
            time.sleep(1)
        game.close()
        add = partial(lab.refusal, lab.of(heir)[0], "config", "add", DARK)
        self.service.demand("CHANGE_ACCEPTED", "add", add, now() + RECOVERY)
        for cluster in (DARK, SENDER):
            for claim in self.visit(cluster, list(saved)):
                kept = claim.state == saved[claim.key] and claim.epoch > epochs[claim.key]
                self.expect("THE_REST_IS_KEPT", kept, claim)

    def _unseen(self, key: str) -> str:
        seen = self.lab.game_server.call(self.lab.of(SENDER)[0].url, "GET", f"{path_of(key)}/look")
        return "" if seen.ok else seen.outcome
