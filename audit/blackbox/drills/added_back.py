"""A cluster is retired and added back at once, so its clients run an old and a new session."""

import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from typing import ClassVar

from .. import group
from ..crew import Crew, together, until
from ..faults import restart
from ..library import LibraryClient, java, native
from ..library_servers import compete
from ..record import Call, now
from ..service import RECOVERY
from ..stage import Stage

BACK, HEIR, THIRD = "use", "usc", "can"
LOGIN = 10  # Seconds from the addition to the first grant.


class AddedBack(Stage):
    topology = group.plain(dict.fromkeys((BACK, HEIR, THIRD), 3)) | {"shards": 4}
    promises: ClassVar = {
        "A client's two sessions are two owners, and the new one serves at once": [
            "LOGINS_RESUME",
            "IS_OWNED_ENDS_FIRST",
            "GRANT_SEES_EVERYTHING",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        lab, dice = self.lab, self.dice("rounds")
        with ExitStack() as stack, self.load():
            clients = [
                stack.enter_context(LibraryClient(lab, self.record, BACK, each.__name__, each))
                for each in (java, native)
            ]
            rival = stack.enter_context(LibraryClient(lab, self.record, HEIR, "rival"))
            with Crew() as crew:
                for n, client in enumerate([*clients, rival] * 2):
                    crew.repeat(partial(compete, client, self.dice(f"{n}"), crew.stopping), 0.05)
                for n, way in enumerate(("live", "live", "cut", "restarted")):
                    kept = [
                        (client, client.activate(f"{kind}/{client.label}-{n}"))
                        for client in clients
                        for kind in ("inventory", "escrow")
                    ]
                    for client, grant in kept:
                        crew.repeat(self._keeper(client, grant), 0.3)
                    if way == "cut":
                        lab.command("cut", BACK, f"{HEIR},{THIRD}")
                    self.change(partial(self.operators.retire, HEIR, BACK, HEIR))
                    if way == "restarted":
                        restart(lab, self.record, lab.leader(BACK))
                    time.sleep(dice.uniform(1, 8))
                    lab.command("heal")
                    self.change(partial(self.operators.add, HEIR, BACK))
                    together(partial(self._log_in, f"{way}-{n}"), clients)
                    for client, grant in kept:
                        taker = dice.choice((client, rival))
                        crew.repeat(partial(self._take, taker, grant.key), 30)
                    time.sleep(10)
            together(LibraryClient.close, [*clients, rival])
        self.service.full_service(now())

    def _keeper(self, client: LibraryClient, grant: Call) -> Callable[[], None]:
        version = grant.version

        def step() -> None:
            nonlocal version
            if grant.ok and client.glance(grant).owned:
                version += client.write(grant, version + 1).possible

        return step

    def _log_in(self, name: str, client: LibraryClient) -> None:
        start = now()

        def attempt() -> str:
            grant = client.activate(f"inventory/login-{client.label}-{name}")
            return "" if grant.ok and client.use([grant])[0].ok else str(grant)

        failure = until(attempt, start + RECOVERY)
        self.record.note(f"{client.label} logs in after {now() - start:.1f} s")
        self.expect("LOGINS_RESUME", not failure and now() - start <= LOGIN, name, failure)

    def _take(self, client: LibraryClient, key: str) -> None:
        if (grant := client.activate(key, "take", 20_000)).ok:
            client.use([grant])
