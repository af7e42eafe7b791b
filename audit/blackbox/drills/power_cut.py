"""A loaded cluster loses power twenty times, and with it what its hosts had not synced."""

import re
import shutil
import time
from collections import Counter
from functools import partial
from typing import ClassVar

from .. import group, power, steps, stock
from ..crew import Crew, together
from ..faults import demand_alive, restart
from ..lab import Host, LabError
from ..record import now
from ..service import RECOVERY
from ..session import Holding, Session, held
from ..stage import Stage

HOME, WITNESS = "use", "can"  # It takes another cluster to say that disks were put back.
SLOW = "h3"
MEMORY = "memory"  # What the machines keep until they reboot.
CUTS = 20
SAVERS = 24
GAPS = (0.001, 0.005, 0.02, 0.1)  # Seconds between the disks' stalls, just before a cut.
SIZES = (64,) * 12 + (1024,) * 8 + (5000, 5000, 30_000, 200_000)
# A cut may tear the last write, and a host may say so. It damages nothing that was synced.
TORN = "was torn or damaged, and is mended"
ALARM = re.compile(r"disk was put back|rolled back|damage|checksum|wrong bit|marks are lost", re.I)


class PowerCut(Stage):
    # The quota makes segments small, so that cuts also meet their making and sweeping.
    topology = group.plain({HOME: 8, WITNESS: 3}) | {"quota": "256MiB"}
    topology["clusters"][HOME]["racks"] = 4
    # By default a cluster that has rebooted waits for an operator.
    topology.update(settings={"cold-start": "witnesses"})
    promises: ClassVar = {
        "A power cut loses no acknowledged save": [
            "CUT_IS_UNDER_LOAD",
            "CUTS_TEAR_WRITES",
            "NEVER_EMPTY_OR_OLDER",
            "GRANT_SEES_EVERYTHING",
            "EPOCHS_RISE",
        ],
        "The cluster reopens by itself": ["EVERY_HOST_ACTIVE", "FULL_SERVICE", "NO_HOST_CRASHES"],
        "No host takes it for damage, or for a disk that was put back": ["NO_FALSE_ALARM"],
    }

    def play(self) -> None:
        self._dice = self.dice("cuts")
        self._hosts = self.lab.of(HOME)
        self._lines_read: Counter[str] = Counter()
        restart(self.lab, self.record, self._hosts, self._preload)
        # The hosts now name another machine, so this one start looks like a move.
        say = partial(self.lab.refusal, self._hosts[0], "cluster", "recover", "--current")
        self.service.demand("FULL_SERVICE", "after the move", say, now() + RECOVERY)
        self.service.full_service(now())
        stock.lay(self, HOME, stock.names("cold", 100))
        keys = stock.lay(self, HOME, stock.names("hot", SAVERS))
        undone: Counter[str] = Counter()
        with self.load():
            for n in range(1, CUTS + 1):
                session = steps.opened(self, HOME)
                undone += self._cut_while_saving(session, keys)
                self.record.note(f"cut {n}; so far undone: {dict(undone)}")
                if not self._reopens(session, keys):
                    return
        self.expect("CUTS_TEAR_WRITES", undone["files"], "every write had been synced")
        self.service.full_service(now())
        together(self._read_log, self.lab.hosts)

    def _preload(self) -> None:
        self.lab.prefix = [
            "env",
            f"LD_PRELOAD={power.build(self.lab.folder)}",
            f"RUNTIME_DIRECTORY={self.lab.folder / MEMORY}",
            "TENURE_MACHINE=audit",
        ]
        self._watch()

    def _watch(self) -> None:
        for host in self._hosts:
            power.watch(host.data, slow=host.name == SLOW)

    def _cut_while_saving(self, session: Session, keys: list[str]) -> Counter[str]:
        holdings: list[Holding] = []
        together(lambda key: holdings.append(_hold(session, key)), keys)
        versions = sum(holding.version for holding in holdings)
        session.attempts = 1
        with Crew() as crew:
            for n in range(SAVERS):
                crew.repeat(partial(self._save, session, holdings[n::SAVERS]), 0)
            time.sleep(self._dice.uniform(2, 8))
            demand_alive(self.record, self._hosts)
            gap = self._dice.choice(GAPS)
            for host in self._dice.sample(self._hosts, len(self._hosts)):
                power.stall(host.data)
                time.sleep(gap)
            self.lab.kill(self._hosts)
        shutil.rmtree(self.lab.folder / MEMORY)
        saves = sum(holding.version for holding in holdings) - versions
        self.expect("CUT_IS_UNDER_LOAD", saves, "nothing was saved")
        return sum((power.cut(host.data, self._dice) for host in self._hosts), Counter())

    def _save(self, session: Session, holdings: list[Holding]) -> None:
        for holding in holdings:
            # After an unknown outcome, only a read tells which version is next.
            size = self.dice(str(holding)).choice(SIZES)
            if not session.save(holding, size).ok and (read := session.do("read", holding)).ok:
                holding.version = read.version

    def _reopens(self, session: Session, keys: list[str]) -> bool:
        self._watch()
        together(self.lab.start, self._hosts)
        started = now()
        demand = partial(self.service.demand, deadline=started + RECOVERY)
        served = [
            demand("EVERY_HOST_ACTIVE", str(host), partial(self.service.inactive, host))
            for host in self._hosts
        ]
        session.close()

        def read_back(key: str) -> None:
            served.append(demand("FULL_SERVICE", key, partial(self.service.cycle, key, HOME)))

        together(read_back, keys)
        self.record.note(f"{'open' if all(served) else 'closed'} after {now() - started:.1f} s")
        together(self._read_log, self.lab.hosts)
        return all(served)

    def _read_log(self, host: Host) -> None:
        lines = host.data.with_name("host.log").read_text().splitlines()
        new = lines[self._lines_read[str(host)] :]
        self._lines_read[str(host)] = len(lines)
        alarms = [line for line in new if ALARM.search(line) and TORN not in line]
        self.expect("NO_FALSE_ALARM", not alarms, host, *alarms[:3])


def _hold(session: Session, key: str) -> Holding:
    grant = steps.claim(session, key, RECOVERY)
    if not grant.ok:
        raise LabError(f"{key} was not granted: {grant}")
    return held(grant)
