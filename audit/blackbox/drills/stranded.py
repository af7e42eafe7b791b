"""A cluster is retired while dark. Only what it holds is stranded, however the names had moved."""

from functools import partial
from typing import ClassVar

from .. import group, steps, stock
from ..crew import together
from ..faults import restart
from ..record import now
from ..service import RECOVERY
from ..stage import Stage

CLUSTERS = ("use", "usc", "can", "usw", "deu")
NAMES = 40  # For each journey.


class Stranded(Stage):
    topology = group.plain(dict.fromkeys(CLUSTERS, 3)) | {"shards": 4}
    promises: ClassVar = {
        "What a dark cluster holds is stranded, and nothing else": [
            "STRANDED_IS_REFUSED",
            "STRANDED_IS_SAID",
            "ONLY_THE_HELD_ARE_STRANDED",
            "NEVER_NOT_FOUND",
            "NEVER_EMPTY_OR_OLDER",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        dice = self.dice("stranded")
        dark, heir, near, far, idle = dice.sample(CLUSTERS, len(CLUSTERS))
        held = self._travel([dark], [near, dark], [dark, far, dark], [dark, heir, near, dark])
        left = self._travel([dark, near], [dark, heir], [near, dark, far], [dark, near, dark, far])
        others = [heir, near, far, idle]
        left += self.leave_late(dark, near, others)

        self.lab.kill(self.lab.of(dark))
        self.change(partial(self.operators.retire, near, dark, heir))
        # Stranded names come first, so that the others meet what their surveys have left behind.
        for key in held:
            self.service.demand("STRANDED_IS_SAID", key, partial(self._said, key), now() + RECOVERY)
        for n, cluster in enumerate(dice.sample(others, len(others))):
            for claim in stock.touch(self, cluster, held, create=True):
                self.expect("STRANDED_IS_REFUSED", not claim.ok, claim)
            share = left[n :: len(others)]
            together(partial(self._fetch, cluster, now() + RECOVERY), share + left[::10])
            restart(self.lab, self.record, [dice.choice(self.lab.of(dice.choice(others)))])
        for call in self.record.calls:
            if call.key in left:
                self.expect("ONLY_THE_HELD_ARE_STRANDED", call.outcome != "STRANDED", call)

        together(self.lab.start, self.lab.of(dark))
        self.service.full_service(now())

    def leave_late(self, dark: str, near: str, others: list[str]) -> list[str]:
        return []

    def _travel(self, *journeys: list[str]) -> list[str]:
        keys = []
        for journey in journeys:
            names = stock.names("-".join(journey), NAMES, ["inventory"])
            for cluster in journey:
                stock.lay(self, cluster, names)
            keys += names
        return keys

    def _said(self, key: str) -> str:
        answer = self.service.cycle(key, self.dice(key).choice(self.operators.latest.clusters))
        return "" if "STRANDED" in answer else answer or "it was not refused"

    def _fetch(self, cluster: str, deadline: float, key: str) -> None:
        self.service.demand(
            "FULL_SERVICE", key, partial(self.service.cycle, key, cluster), deadline
        )


class StrandedUntold(Stranded):
    """Some leave for a cluster that can tell no other keeper, and then forgets that it meant to."""

    def leave_late(self, dark: str, near: str, others: list[str]) -> list[str]:
        lab = self.lab
        keys = self._travel([dark, near, dark], [near, others[-1], near, dark])
        if lab.release != lab.newest:
            for cluster in lab.clusters:
                together(partial(steps.upgrade, self), lab.of(cluster))
            for host in lab.hosts:
                inactive = partial(self.service.inactive, host)
                self.service.demand("EVERY_HOST_ACTIVE", str(host), inactive, now() + RECOVERY)
        keepers = [host for host in lab.hosts if host.cluster not in (near, dark)]
        together(lambda host: lab.cut_at(host, (lab.of(near), keepers)), lab.of(near))
        stock.lay(self, near, keys)
        restart(lab, self.record, lab.of(near))
        return keys
