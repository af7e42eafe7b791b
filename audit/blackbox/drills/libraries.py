"""The clients: each keeps its objects through faults, and knows in time when it has lost one."""

import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from typing import ClassVar

from .. import group, stock
from ..crew import Crew, together
from ..faults import ClusterFaults, NetworkFaults, pause, restart
from ..lab import LabError
from ..library import LibraryClient, java, native
from ..library_servers import compete, keeping
from ..record import Call, now
from ..service import RECOVERY
from ..stage import Stage

CLUSTERS = ("use", "deu", "swe")
PLAYERS = 3  # On each cluster's client, so that they also compete within it.
RULES = [
    "IS_OWNED_ENDS_FIRST",
    "IS_OWNED_ENDS_FOR_GOOD",
    "LOSS_IS_TOLD_ONCE",
    "LOSS_NAMES_ITS_CAUSE",
    "CLOSING_FREES",
    "OWNERS_KEEP_THEIR_OBJECTS",
    "ONLY_TENURE_EXCEPTIONS",
    "GRANT_SEES_EVERYTHING",
    "FULL_SERVICE",
]


class Java(Stage):
    topology = group.plain(dict.fromkeys(CLUSTERS, 4))
    promises: ClassVar = {"The Java client": RULES}
    library = staticmethod(java)

    def play(self) -> None:
        with ExitStack() as self._running:
            owners = [self._client(c, "owner") for c in self.dice("owners").sample(CLUSTERS, 3)]
            players = [self._client(cluster, "player") for cluster in CLUSTERS]
            with self.load():
                with Crew() as crew:
                    for client in players:
                        for n in range(PLAYERS):
                            dice = self.dice(f"{client.label} {n}")
                            crew.repeat(partial(compete, client, dice, crew.stopping), 0.05)
                    together(self._outlast_faults, owners)
                    self._lose_objects(*owners)
                    self._storm()
                    healed = now()
                together(LibraryClient.close, players)
            self.service.full_service(healed)

    def _client(self, cluster: str, role: str) -> LibraryClient:
        label = f"{self.library.__name__}-{role}-{cluster}"
        client = LibraryClient(self.lab, self.record, cluster, label, self.library)
        return self._running.enter_context(client)

    def _outlast_faults(self, owner: LibraryClient) -> None:
        """The leader is killed, and the next one goes silent."""
        with keeping(self, owner, stock.names(owner.label, 20)):
            leader = self.lab.leader(owner.cluster)
            restart(self.lab, self.record, leader, partial(time.sleep, 3))
            mended = partial(self.service.unsafe_to_stop, leader[0])
            self.service.demand("FULL_SERVICE", owner.cluster, mended, now() + RECOVERY)
            pause(self.record, self.lab.leader(owner.cluster), 12)

    def _lose_objects(self, cut: LibraryClient, frozen: LibraryClient, deaf: LibraryClient) -> None:
        def taken() -> None:
            self._usurp(deaf, frozen.cluster, "take", "TAKEN")
            grant = self._hold(deaf, "inventory/closed")
            deaf.close()
            deaf.glance(grant)
            for claim in stock.touch(self, deaf.cluster, [grant.key]):
                self.expect("CLOSING_FREES", claim.ok, claim)

        def thawed() -> None:
            grant = self._hold(frozen, "inventory/frozen")
            with Crew() as crew, frozen.paused():
                self._claim(grant, deaf.cluster, "wait")
                # The question is waiting for it when it wakes.
                crew.repeat(partial(frozen.glance, grant), 0.01)
                time.sleep(0.2)
            self._expect_loss(frozen, grant, "SESSION_ENDED")
            # It opens a new session by itself.
            frozen.do("release", self._hold(frozen, grant.key))

        jobs: list[Callable[[], None]] = [taken, thawed]
        together(lambda job: job(), jobs)

        def retire() -> None:
            self.lab.command("cut", cut.cluster, f"{frozen.cluster},{deaf.cluster}")
            self.change(partial(self.operators.retire, frozen.cluster, cut.cluster))

        # Nobody else can be granted a `survive: rack` object, so its owner goes on.
        with keeping(self, cut, stock.names("cut-off", 8, ["inventory"])):
            self._usurp(cut, frozen.cluster, "wait", "STANDING_ENDED", retire)
        self.lab.command("heal")
        self.change(partial(self.operators.add, frozen.cluster, cut.cluster))

    def _usurp(
        self,
        owner: LibraryClient,
        cluster: str,
        mode: str,
        cause: str,
        first: Callable[[], None] = lambda: None,
    ) -> None:
        grant = self._hold(owner, f"escrow/{cause}")
        with Crew() as crew:
            crew.repeat(partial(owner.glance, grant), 0.005)
            first()
            self._claim(grant, cluster, mode)
            self._expect_loss(owner, grant, cause)

    def _hold(self, owner: LibraryClient, key: str) -> Call:
        grant = owner.activate(key)
        if not grant.ok:
            raise LabError(f"nothing stood in the way of {grant}")
        owner.write(grant, grant.version + 1)
        owner.glance(grant)
        return grant

    def _claim(self, grant: Call, cluster: str, mode: str) -> None:
        def refusal() -> str:
            claims = stock.touch(self, cluster, [grant.key], ifOwned=mode, waitMs=20_000)
            return "" if any(claim.ok for claim in claims) else " ".join(map(str, claims))

        self.service.demand("FULL_SERVICE", grant.key, refusal, now() + RECOVERY)

    def _expect_loss(self, owner: LibraryClient, grant: Call, cause: str) -> None:
        def untold() -> str:
            glance = owner.glance(grant)
            return "" if glance.losses == cause else str(glance)

        self.service.demand("LOSS_NAMES_ITS_CAUSE", cause, untold, now() + 5)

    def _storm(self) -> None:
        self.record.note("the storm begins")
        lab, record = self.lab, self.record
        with Crew() as crew:
            for name in CLUSTERS:
                faults = ClusterFaults(lab, record, self.dice(name), crew.stopping, name)
                crew.repeat(faults.step, 2)
            crew.repeat(NetworkFaults(lab, record, self.dice("network"), crew.stopping).step, 0)
            time.sleep(self.seconds / 2)


class Native(Java):
    promises: ClassVar = {"The native client": RULES}
    library = staticmethod(native)
