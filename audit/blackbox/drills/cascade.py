"""A second crash follows the first write after a failover, before the controller may know of it."""

from functools import partial
from typing import ClassVar

from .. import group
from ..crew import together, until
from ..faults import demand_alive
from ..record import now
from ..service import RECOVERY
from ..session import Session, held
from ..stage import Stage

HOME = "use"
ROUNDS = 8


class Cascade(Stage):
    topology = group.plain({HOME: 5})
    promises: ClassVar = {
        "A write just after a failover is kept": [
            "FAILOVER_FAILS_NO_WRITE",
            "NEVER_EMPTY_OR_OLDER",
            "GRANT_SEES_EVERYTHING",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        self._dice = self.dice("cascade")
        with self.load():
            for n in range(ROUNDS):
                self._round(f"inventory/cascade-{n}", everyone=n % 2 == 1)
            healed = now()
        self.service.full_service(healed)

    def _round(self, key: str, everyone: bool) -> None:
        dice, demand = self._dice, self.service.demand
        for host in self.lab.hosts:
            demand(
                "FULL_SERVICE", str(host), partial(self.service.inactive, host), now() + RECOVERY
            )
        mended = partial(self.service.unmended, self.lab.hosts[0])
        demand("REPAIR_FINISHES", key, mended, now() + 2 * RECOVERY)
        session = Session(self.lab, self.record, HOME, "writer")
        demand("FULL_SERVICE", key, lambda: session.open().message, now() + RECOVERY)
        holding = held(session.activate(key, create=True))
        session.save(holding)
        members = [self.lab.named(f"{HOME}/{name}") for name in self.lab.replicas(HOME, key)]
        first, second, *_ = dice.sample(members, len(members))
        rest = [host for host in self.lab.hosts if host is not first] if everyone else [second]
        demand_alive(self.record, self.lab.hosts)

        start = now()
        self.lab.kill([first])
        write = session.save(holding, release=True)
        self.lab.kill(rest)
        session.go_silent()
        self.record.note(f"kill {first}; saved {write.end - start:.2f} s later; kill {len(rest)}")
        self.expect("FAILOVER_FAILS_NO_WRITE", write.ok, write)

        # The one that missed the write returns first. The judge looks at whatever is granted.
        late = [host for host in members if host is not first and host in rest]
        together(self.lab.start, [first, *(host for host in rest if host not in late)])
        for host in dice.sample(late, len(late)):
            until(partial(self.service.cycle, key, HOME), now() + 3)
            self.lab.start(host)
        demand("FULL_SERVICE", key, partial(self.service.cycle, key, HOME), now() + RECOVERY)
