"""What `--keep-older` serves after erasures, and of states that were on their way."""

import time
from functools import partial
from itertools import product
from typing import ClassVar

from .. import group, machines, steps, stock
from ..crew import together
from ..record import Call, Record, now
from ..service import RECOVERY
from ..session import PASSING, held, path_of
from ..stage import Stage

OLDER, SOUND, DOOMED, RETIRED, REWOUND = CLUSTERS = "use", "usc", "can", "usw", "uks"
MINTS = ("inventory", "escrow")


class KeptCopies(Stage):
    topology = group.plain(dict.fromkeys(CLUSTERS, 1), replicas=1) | {
        "shards": 2,
        "settings": {"standing": "8s", "isolation-limit": "8s", "host-lease": "3s"},
    }
    one_group = False

    def put_back(self, snapshot: str, cluster: str = OLDER) -> None:
        hosts = self.lab.of(cluster)
        self.lab.kill(hosts)
        machines.put_back(hosts, snapshot)
        together(self.lab.start, hosts)
        time.sleep(4)
        self.say("--put-back", cluster)

        def unlisted() -> str:
            said = self.lab.operate(hosts[0], "status")[1]
            return "" if "LOST" in said else said

        self.service.demand("RECOVERY_PROCEEDS", "lost shards", unlisted, now() + RECOVERY)
        self.say("--keep-older", cluster)

    def say(self, word: str, cluster: str = OLDER) -> None:
        attempt = partial(self.lab.refusal, self.lab.of(cluster)[0], "cluster", "recover", word)
        self.service.demand("RECOVERY_PROCEEDS", word, attempt, now() + RECOVERY)

    def abandon(self) -> None:
        self.lab.kill(self.lab.of(DOOMED))
        for words in (("retire", DOOMED, "--strand"), ("abandon", DOOMED)):
            attempt = partial(self.lab.refusal, self.lab.of(SOUND)[0], "config", *words)
            self.service.demand("RECOVERY_PROCEEDS", words[0], attempt, now() + 2 * RECOVERY)

    def visit(self, cluster: str, keys: list[str], seconds: float = RECOVERY) -> list[Call]:
        """Claims and releases each, and waits out the refusals that pass."""
        game = steps.opened(self, cluster, record=Record())

        def one(key: str) -> Call:
            end = now() + seconds
            while (claim := game.activate(key)).outcome in PASSING and now() < end:
                time.sleep(0.5)
            if claim.ok:
                game.do("release", held(claim))
            return claim

        claims = together(one, keys)
        game.close()
        return claims

    def lay(self, cluster: str, keys: list[str]) -> dict[str, str]:
        """Saves each, unrecorded, and gives the states. A bare class mints."""
        game = steps.opened(self, cluster, record=Record())
        saves = []
        for key in keys:
            claim = game.activate(
                key, **({"create": True, "acceptLoss": True} if "/" in key else {})
            )
            saves.append(game.save(held(claim), release=True) if claim.ok else claim)
            self.expect("FULL_SERVICE", saves[-1].ok, saves[-1])
        game.close()
        return {save.key: save.state for save in saves}


class KeptErasures(KeptCopies):
    """One cluster is put back twice. Between the two, erased names get new objects."""

    promises: ClassVar = {
        "--keep-older undoes no erasure, and keeps what was made after one": [
            "RECOVERY_PROCEEDS",
            "ERASED_STAYS_ERASED",
            "THE_REST_IS_KEPT",
        ]
    }

    def play(self) -> None:
        doomed = {}
        for born, ended in product((OLDER, SOUND), (OLDER, SOUND, DOOMED)):
            made = self.lay(born, [*stock.names(f"{born}-{ended}", 2), *MINTS])
            doomed[born, ended] = list(self.lay(OLDER, list(made)))
        kept = self.lay(OLDER, [*stock.names("bystander", 3), *MINTS])
        for cluster in (OLDER, SOUND, DOOMED):
            early = list(self.lay(cluster, stock.names(f"early-{cluster}", 2)))
            self._erase(cluster, early)
            kept |= self.lay(OLDER, early)
        time.sleep(3)
        machines.snapshot(self.lab.of(OLDER), "first")
        for (_, ended), keys in doomed.items():
            self._erase(ended, keys)
        time.sleep(4)
        erased = [key for keys in doomed.values() for key in keys]
        self.put_back("first")
        self.abandon()
        self.say("--keep-older")
        self._judge(erased, kept)

        kept |= self.lay(OLDER, [key for key in erased if "/~" not in key])
        time.sleep(3)
        machines.snapshot(self.lab.of(OLDER), "second")
        self.lay(OLDER, stock.names("later", 2))
        time.sleep(4)
        self.put_back("second")
        self._judge([key for key in erased if key not in kept], kept)

    def _erase(self, cluster: str, keys: list[str]) -> None:
        game = steps.opened(self, cluster, record=Record())
        for number, key in enumerate(keys, 1):
            body = {"session": game.id, "request": number}
            url = self.lab.of(cluster)[0].url
            answer = self.lab.game_server.call(url, "POST", path_of(key) + "/erase", body)
            self.expect("FULL_SERVICE", answer.ok, key, answer)
        game.close()

    def _judge(self, erased: list[str], kept: dict[str, str]) -> None:
        for cluster in (SOUND, OLDER):
            for claim in self.visit(cluster, erased):
                self.expect("ERASED_STAYS_ERASED", claim.outcome in ("LOST", "NOT_FOUND"), claim)
            for claim in self.visit(cluster, list(kept)):
                self.expect("THE_REST_IS_KEPT", claim.state == kept[claim.key], claim)


class KeptArrivals(KeptCopies):
    """States are on their way to a cluster that is put back, and a third is then abandoned."""

    promises: ClassVar = {
        "A state that its sender still carries outlives another cluster's loss": [
            "RECOVERY_PROCEEDS",
            "HELD_BACK_UNTIL_THE_WORD",
            "THE_REST_IS_KEPT",
        ]
    }

    def play(self) -> None:
        lab = self.lab
        saved = self.lay(SOUND, stock.names("mover", 8, ["inventory"]) + ["inventory"] * 4)
        # So that the claims need no directory, which the cut would slow.
        saved = self.lay(SOUND, list(self.lay(OLDER, list(saved))))
        time.sleep(3)
        machines.snapshot(lab.of(OLDER))
        self.lay(OLDER, stock.names("later", 2))
        time.sleep(4)
        game = steps.opened(self, OLDER, record=Record())
        game.attempts = 1
        lab.cut_at(lab.of(SOUND)[0], (lab.of(SOUND), [h for h in lab.hosts if h.cluster != SOUND]))
        claims = together(game.activate, saved)
        self.record.note(f"with the sender's answers cut: {stock.outcomes(claims)}")
        game.go_silent()
        lab.kill(lab.of(OLDER))
        lab.cut_at(lab.of(SOUND)[0])
        self.put_back("snapshot")
        self.abandon()

        early = self.visit(OLDER, list(saved), 0)
        self.record.note(f"after the abandonment: {stock.outcomes(early)}")
        for claim in early:
            holds = "--keep-older" in claim.message or claim.state == saved[claim.key]
            self.expect("HELD_BACK_UNTIL_THE_WORD", holds, claim)
        self.say("--keep-older")
        for cluster in (SOUND, OLDER):
            for claim in self.visit(cluster, list(saved)):
                self.expect("THE_REST_IS_KEPT", claim.state == saved[claim.key], claim)


class KeptMints(KeptCopies):
    """The first homes of a snapshot's mints are retired, abandoned, put back or silent."""

    promises: ClassVar = {
        "A kept minted object is found from everywhere, or from nowhere": [
            "RECOVERY_PROCEEDS",
            "THE_REST_IS_KEPT",
            "CLUSTERS_AGREE",
            "PROTECTED_STAYS_DELETED",
        ]
    }

    def play(self) -> None:
        lab = self.lab
        machines.snapshot(lab.of(REWOUND), "unminted")
        kept: dict[str, str] = {}
        deleted: dict[str, list[str]] = {}
        for born in (SOUND, DOOMED, RETIRED, REWOUND):
            kept |= self.lay(OLDER, list(self.lay(born, [*MINTS] * 3)))
            deleted[born] = list(self.lay(OLDER, list(self.lay(born, [*MINTS] * 2))))
        time.sleep(3)
        machines.snapshot(lab.of(OLDER))
        kept |= self.lay(SOUND, list(kept)[::3])
        game = steps.opened(self, SOUND, record=Record())
        for key in (key for keys in deleted.values() for key in keys):
            self.expect("FULL_SERVICE", game.do("delete", held(steps.claim(game, key, 10))).ok, key)
        game.close()
        time.sleep(70)  # Until they are forgotten.
        steps.require(
            self, lab.of(SOUND)[0], "config", "retire", RETIRED, "--heir", SOUND, "--wait"
        )
        self.put_back("unminted", REWOUND)
        self.put_back("snapshot")
        # Both standbys are still sound.
        for claim in self.visit(OLDER, [keys[-1] for keys in deleted.values()]):
            self.expect("PROTECTED_STAYS_DELETED", claim.outcome in ("NOT_FOUND", "LOST"), claim)
        lab.kill(lab.of(SOUND))
        self.visit(OLDER, list(kept), 5)
        together(lab.start, lab.of(SOUND))
        self.abandon()
        for cluster in (OLDER, REWOUND):
            self.say("--keep-older", cluster)

        for cluster in (REWOUND, SOUND, OLDER):
            for claim in self.visit(cluster, list(kept)):
                self.expect("THE_REST_IS_KEPT", claim.state == kept[claim.key], claim)
        for born, keys in deleted.items():
            visits = [self.visit(cluster, keys) for cluster in (SOUND, REWOUND, OLDER, SOUND)]
            self.record.note(f"minted in {born}, and deleted: {stock.outcomes(visits[-1])}")
            for claims in zip(*visits, strict=True):
                self.expect("CLUSTERS_AGREE", len({claim.ok for claim in claims}) == 1, *claims)
