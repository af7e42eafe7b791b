"""Scouts set out only from clusters with no copy of a name's entry, so there must be over five."""

import time
from functools import partial
from typing import ClassVar

from .. import group, resident, stock
from ..crew import Crew, together
from ..faults import NetworkFaults, Restarts
from ..record import Call, now
from ..session import Session, held
from ..stage import Stage

CLUSTERS = ("use", "usw", "bra", "deu", "swe", "ind", "jpn", "aus")


class Roaming(Stage):
    topology = group.plain(dict.fromkeys(CLUSTERS, 1), replicas=1)
    promises: ClassVar = {
        "Roaming among eight clusters": [
            "SCOUTS_BRING_OBJECTS",
            "A_RUSH_HAS_A_WINNER",
            "OWNED_STAYS_OWNED",
            "OWNERS_NEVER_OVERLAP",
            "NO_EVICTION",
            "NEVER_EMPTY_OR_OLDER",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        with self.load():
            with self.steady("rush", CLUSTERS):
                keys = stock.names("toured", 20)
                for cluster in self.dice("tour").sample(CLUSTERS, len(CLUSTERS)):
                    stock.lay(self, cluster, keys)
                together(self._rush, stock.names("rushed", 3) + keys[::7])
                self._pester_residents()
            self.expect("SCOUTS_BRING_OBJECTS", self.lab.count("scout_brought_object"))
            self._storm()
            healed = now()
        self.service.full_service(healed)

    def _rush(self, key: str) -> None:
        for _ in range(4):
            claims = self._claim_everywhere(key)
            self.expect("A_RUSH_HAS_A_WINNER", any(claim.ok for claim in claims), *claims)

    def _pester_residents(self) -> None:
        """A resident that hears `wanted` gives up its session, which is then judged an eviction."""

        def pester(key: str) -> None:
            for claim in self._claim_everywhere(key):
                self.expect("OWNED_STAYS_OWNED", claim.outcome == "OWNED", claim)

        kinds = ("inventory", "escrow")
        together(pester, [f"{kind}/{resident.name(c)}" for kind in kinds for c in CLUSTERS])

    def _claim_everywhere(self, key: str) -> list[Call]:
        sessions = [Session(self.lab, self.record, cluster, "rusher") for cluster in CLUSTERS]
        together(Session.open, sessions)
        claims = []

        def claim(session: Session) -> None:
            grant = session.activate(key, create=True)
            claims.append(grant)
            if grant.ok:
                holding = held(grant)
                session.save(holding)
                session.do("release", holding)
            session.close()

        together(claim, sessions)
        return claims

    def _storm(self) -> None:
        self.record.note("the storm begins")
        with Crew() as crew:
            for lane in (NetworkFaults, Restarts):
                faults = lane(self.lab, self.record, self.dice(lane.__name__), crew.stopping)
                crew.repeat(faults.step, 0)
            crew.repeat(partial(self.operators.meddle, self.dice("operator"), False), 6)
            time.sleep(self.seconds / 2)
