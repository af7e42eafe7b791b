"""One cluster's hosts get a small part of their CPU, in bursts."""

import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import ClassVar

from .. import cpu, group
from ..crew import Crew
from ..lab import Host
from ..record import now
from ..stage import Stage

STARVED, OTHERS = "use", ("deu", "swe")
PATIENCE, RENEWAL = 7.5, 2.5  # How late an answer may be, and how often to ask: docs/wire.md.
SPELL = 15  # Seconds: longer than a session's lease.


class Shortage(Stage):
    topology = group.plain({STARVED: 5} | dict.fromkeys(OTHERS, 3))
    travellers = 0
    promises: ClassVar = {
        "A shortage of CPU": [
            "STARVED_IS_NOT_DEAD",
            "RENEWAL_GETS_THROUGH",
            "STARVING_EVICTS_NOBODY",
            "NO_EVICTION",
            "WORK_GOES_ON",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        hosts, dice = self.lab.of(STARVED), self.dice("stalls")
        apart = [[host] for host in hosts]
        renewals: list[Future[None]] = []
        with self.load():
            with (
                self.steady("starved", [STARVED]),
                self.steady("shortage elsewhere", OTHERS),
                ThreadPoolExecutor(8) as pool,
                Crew() as crew,
            ):
                crew.repeat(lambda: self._look(dice.choice(hosts)), 0.1)
                crew.repeat(lambda: renewals.append(pool.submit(self._renew)), RENEWAL)
                for machines, longest in ((apart, 0.4), (apart, 1), (apart, 1.5), ([hosts], 1.5)):
                    self.record.note(f"{len(machines)} machines stall for up to {longest} s")
                    with cpu.starved(machines, longest, self.dice(f"{longest}")):
                        time.sleep(SPELL)
            healed = now()
        for renewal in renewals:
            renewal.result()
        self.service.full_service(healed)

    def _renew(self) -> None:
        """A session's own renewals are given up after 2 s, which these stalls can exceed."""
        call, _ = self.residents[STARVED].session.renew(PATIENCE)
        self.expect("RENEWAL_GETS_THROUGH", call.ok and call.end - call.start <= PATIENCE, call)

    def _look(self, host: Host) -> None:
        answer = self.lab.get(host, "/v1/cluster")
        if answer.ok:
            down = [listed["name"] for listed in answer.body["hosts"] if not listed["up"]]
            self.expect("STARVED_IS_NOT_DEAD", not down, host, "lists as down:", *down)
