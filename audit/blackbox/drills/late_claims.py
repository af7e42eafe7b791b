"""Copies of claims and erasures with no `position` reach new primaries, long after they ended."""

import time
from typing import ClassVar

from .. import group, stock
from ..api import Answer, Json
from ..crew import until
from ..faults import restart
from ..record import now
from ..service import RECOVERY
from ..session import path_of
from ..stage import Stage

HOME, AWAY = "use", "usc"


class LateClaims(Stage):
    topology = group.plain({HOME: 4, AWAY: 3, "can": 3}) | {
        "shards": 4,
        "settings": {"session-ttl": "60s"},
    }
    promises: ClassVar = {
        "No grant goes untold": ["UNDATED_CLAIM_WORKS", "STRAY_GRANT_IS_TOLD"],
        "A late erasure spares the next object": ["UNDATED_ERASURE_WORKS", "NEXT_OBJECT_STAYS"],
    }

    def play(self) -> None:
        self._host = self.lab.of(HOME)[0]
        keys = stock.lay(self, HOME, stock.names("late", 24))
        lease = self._call("/v1/sessions", {"label": "late"}).body
        self._session = lease["session"]
        claims = {key: {"session": self._session, "request": n} for n, key in enumerate(keys, 1)}
        for n, (key, claim) in enumerate(claims.items()):
            if n % 3:
                grant = self._call(path_of(key) + "/activate", claim)
                self.expect("UNDATED_CLAIM_WORKS", grant.ok, key, grant)
                hold = {"session": self._session, "epoch": grant.body.get("epoch")}
                self._call(path_of(key) + "/release", hold)
            else:
                withdrawal = {"withdraw": True, "position": lease["position"]}
                self._call(path_of(key) + "/activate", claim | withdrawal)
        names = stock.names("erased", 4)
        erasures = {k: {"session": self._session, "request": n} for n, k in enumerate(names, 100)}
        for key, erasure in erasures.items():
            answer = self._call(path_of(key) + "/erase", erasure)
            self.expect("UNDATED_ERASURE_WORKS", answer.ok, key, answer)
        # Others have them meanwhile, some in another cluster.
        stock.lay(self, HOME, keys[::2] + names)
        stock.lay(self, AWAY, keys[::4])
        for host in self.lab.of(HOME):
            restart(self.lab, self.record, [host], lambda: time.sleep(2))
            until(lambda: self.service.unsafe_to_stop(self._host), now() + RECOVERY)
            self._renew()

        strays = [k for k in keys if self._call(path_of(k) + "/activate", claims[k]).ok]
        self.record.note(f"{len(strays)} of {len(keys)} copies are granted")
        time.sleep(1)
        told = {"{class}/{id}".format_map(grant) for grant in self._renew().get("doubted", [])}
        for key in keys:
            self.expect("STRAY_GRANT_IS_TOLD", key not in strays or key in told, key)
        for key, erasure in erasures.items():
            self._call(path_of(key) + "/erase", erasure)
        for call in stock.touch(self, HOME, names):
            self.expect("NEXT_OBJECT_STAYS", call.ok, call)

    def _renew(self) -> Json:
        return self._call(f"/v1/sessions/{self._session}/renew", {}).body

    def _call(self, path: str, body: Json) -> Answer:
        return self.lab.game_server.call(self._host.url, "POST", path, body)
