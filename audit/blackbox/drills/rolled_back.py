"""A lone cluster is restarted, rebooted and put back from one snapshot, again and again."""

import time
from collections.abc import Callable
from functools import partial
from typing import ClassVar

from .. import group, machines, steps, stock
from ..crew import together
from ..mail import MailSession
from ..record import Call, Record, now
from ..service import RECOVERY
from ..session import held
from ..stage import Stage

HOME = "use"
KEYS = stock.names("player", 8, ["inventory"])
WATCH = 12  # Seconds in which a cluster that serves by mistake would have begun to.


class RolledBack(Stage):
    topology = group.plain({HOME: 3}) | {"shards": 4, "quota": "256MiB"}
    promises: ClassVar = {
        "Restarts need no operator, and a reboot one command": [
            "RESTART_REOPENS",
            "WAY_OUT_IS_NAMED",
            "RECOVERY_PROCEEDS",
        ],
        "Disks that were put back serve only by consent": [
            "OLDER_ONLY_BY_CONSENT",
            "EPOCHS_OUTRANK_THE_FORGOTTEN",
        ],
    }
    one_group = False

    def play(self) -> None:
        hosts, self.machines = self.lab.hosts, machines.Machines(self.lab)
        self.saves: list[Call] = []
        self.save()
        machines.snapshot(hosts)
        self.save()
        self.restart(self.lab.kill)
        self.expect("RESTART_REOPENS", all(claim.ok for claim in self.save()))

        self.restart(self.machines.switch_off)
        self.watch("a reboot")
        self.recover("--current")
        self.save()

        for n, stop in enumerate((self.lab.kill, self.machines.switch_off), 1):
            self.restart(stop, lambda: machines.put_back(hosts))
            self.watch(f"put back {n}")
            self.restart(self.lab.kill)
            self.watch(f"put back {n}, and restarted")
            said = self.lab.refusal(hosts[0], "cluster", "recover", "--put-back")
            if "--above-era" in said:
                self.recover(
                    "--put-back", "--above-era", str(max(s.epoch for s in self.saves) >> 54)
                )
            self.recover("--keep-older")
            forgotten = max(save.epoch for save in self.saves)
            for grant in self.save():
                self.expect("EPOCHS_OUTRANK_THE_FORGOTTEN", grant.epoch > forgotten, grant)

    def restart(self, stop: Callable[..., None], then: Callable[[], None] = lambda: None) -> None:
        stop(self.lab.hosts)
        then()
        self.machines.start(self.lab.hosts)

    def save(self) -> list[Call]:
        """Gives the grants. Its record is not the stage's, whose judge lets nothing be undone."""
        owner = steps.opened(self, HOME, record=Record())
        grants = together(lambda key: steps.claim(owner, key, RECOVERY, create=True), KEYS)
        self.saves += [owner.save(held(grant), release=True) for grant in grants if grant.ok]
        owner.close()
        return grants

    def watch(self, after: str) -> None:
        """Nothing older is granted or shown, and whoever is refused learns what to run."""
        latest = {save.key: save.state for save in self.saves if save.ok}
        session, end = MailSession(self.lab, Record(), HOME, "rival"), now() + WATCH
        calls = []
        while now() < end:
            calls += [session.look(key) for key in KEYS[:2]]
            calls += together(session.activate, KEYS) if session.live else [session.open()]
            time.sleep(0.5)
        session.close()
        self.record.note(f"after {after}: {stock.outcomes(calls[::-1])}")
        wrong = [c for c in calls if c.key and c.ok and c.state != latest[c.key]]
        wrong += [call for call in calls if call.outcome == "NOT_FOUND"]
        self.expect("OLDER_ONLY_BY_CONSENT", not wrong, after, *wrong[:1])
        if not any(call.ok for call in calls if call.key):
            status = self.lab.operate(self.lab.hosts[0], "status")[1]
            for said in (calls[-1].message, status):
                self.expect("WAY_OUT_IS_NAMED", "cluster recover" in said, after, said)

    def recover(self, *options: str) -> None:
        attempt = partial(self.lab.refusal, self.lab.hosts[0], "cluster", "recover", *options)
        self.service.demand("RECOVERY_PROCEEDS", " ".join(options), attempt, now() + RECOVERY)
