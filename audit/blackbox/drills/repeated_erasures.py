"""An erasure's answer is lost, the name gets a new object, and the first caller repeats its call.

It repeats after every host has restarted, and again after the new object's cluster is retired.
"""

import time
from functools import partial
from itertools import count, product
from typing import ClassVar

from .. import group, steps, stock
from ..api import Answer
from ..crew import together
from ..mail import MailSession, Part
from ..record import Record, now
from ..service import RECOVERY
from ..session import PASSING, held, path_of
from ..stage import Stage

HOME, AWAY, HEIR = "use", "usc", "can"
BEFORE = ("absent", "here", "away")
AFTER = ("saved", "held", "traded", "deleted-once", "erased-twice", "prefetched")


class RepeatedErasures(Stage):
    topology = group.plain({HOME: 4, AWAY: 3, HEIR: 3}) | {"shards": 4}
    promises: ClassVar = {
        "A repeated erasure spares the name's next object": ["ERASURE_PROCEEDS", "ERASES_ONCE"]
    }

    def play(self) -> None:
        self._numbers = count(1)
        self._games = {c: steps.opened(self, c, record=Record()) for c in (HOME, AWAY)}
        eraser = steps.opened(self, HOME, record=Record())
        stories = list(product(("inventory", "escrow"), BEFORE, AFTER, (HOME, AWAY)))
        requests = {}
        for story in stories:
            key = _key(story)
            if story[1] != "absent":
                self._save(HOME if story[1] == "here" else AWAY, key)
            requests[key] = next(self._numbers)
            answer = self._erase(eraser, key, requests[key])
            self.expect("ERASURE_PROCEEDS", answer.ok, key, answer)
        saved = dict(zip(requests, together(self._make_again, stories), strict=True))

        def repeat(key: str, when: str) -> None:
            answer = self._erase(eraser, key, requests[key])
            look = eraser.look(key)
            self.expect("ERASES_ONCE", look.state == saved[key], when, answer, look)

        together(partial(repeat, when="at once"), requests)
        for host in self.lab.of(HOME) + self.lab.of(AWAY):
            self.lab.kill([host])
            self.lab.start(host)
            healed = partial(self.service.unmended, host)
            self.service.demand("FULL_SERVICE", str(host), healed, now() + RECOVERY)
        together(partial(repeat, when="after the restarts"), requests)
        self._games[AWAY].close()
        self.change(partial(self.operators.retire, HOME, AWAY, HEIR))
        self.await_handover("after the retirement")
        together(partial(repeat, when="after the handover"), requests)
        self.expect("ERASURE_PROCEEDS", eraser.live, "the first caller's session ended")

    def _erase(self, session: MailSession, key: str, request: int) -> Answer:
        """Dates each attempt by the latest renewal, so that none is refused for its age."""
        for _ in range(20):
            position = session.renew(2)[1].body.get("position", "0")
            body = {"session": session.id, "request": request, "position": position}
            url = self.dice(f"{key} {now()}").choice(self.lab.of(session.cluster)).url
            answer = self.lab.game_server.call(url, "POST", path_of(key) + "/erase", body, 20)
            if answer.outcome not in PASSING:
                break
            time.sleep(0.5)
        return answer

    def _save(self, cluster: str, key: str) -> str:
        game = self._games[cluster]
        return game.save(held(steps.claim(game, key, RECOVERY, create=True)), release=True).state

    def _make_again(self, story: tuple[str, ...]) -> str:
        """Gives the state that it leaves."""
        kind, _, after, cluster = story
        key, game = _key(story), self._games[cluster]
        if after == "prefetched":
            game.prefetch(key, create=True)
        elif after == "deleted-once":
            game.do("delete", steps.create(game, key))
        elif after == "erased-twice":
            self._save(cluster, key)
            other = steps.opened(self, cluster, record=Record())
            self.expect("ERASURE_PROCEEDS", self._erase(other, key, 1).ok, key)
            other.close()
        elif after == "held":
            return game.save(steps.create(game, key)).state
        elif after == "traded":
            partner = stock.names(key.partition("/")[2], 1, [kind])[0]
            parts = [Part(steps.create(game, each)) for each in (key, partner)]
            self.expect("FULL_SERVICE", (trade := game.write_all(parts)).ok, trade)
            game.do("release", parts[0].holding)
            return parts[0].state
        return self._save(cluster, key)


def _key(story: tuple[str, ...]) -> str:
    return f"{story[0]}/{'-'.join(story[1:])}"
