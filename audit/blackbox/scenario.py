"""The main part: planned work first, where much is promised, then a storm, then recovery."""

import time
from functools import partial

from . import group, resident
from .crew import Crew, together
from .faults import ClusterFaults, NetworkFaults, QuotaFault, demand_alive
from .judge.verdict import PROMISES
from .record import Demand, now
from .service import RECOVERY
from .stage import Stage

REBOOT = 11  # Seconds: past a lease, so that a quick return cannot hide a cluster that stopped.


class Scenario(Stage):
    topology = group.topology()
    promises = PROMISES
    cores = 8
    searches = True

    def play(self) -> None:
        with self.load():
            self._change_the_group()
            self._restart_every_host()
            self._lose_a_cluster()
            self._storm(self.seconds)
            healed = now()
        self.service.full_service(healed)
        at = self.operators.latest.clusters[0]
        classes = group.classes(mail_survives="cluster", avoid="h3")
        self.change(partial(self.operators.change_classes, at, classes))

    def _change_the_group(self) -> None:
        operators = self.operators
        leaver, *stay = self.dice("leaver").sample(group.FOUNDERS, len(group.FOUNDERS))
        with self.steady("calm", group.FOUNDERS):
            time.sleep(5)
        with self.steady("changes", stay):
            self.change(partial(operators.add, stay[0], "aus"))
            self.change(partial(operators.change_classes, stay[1], group.classes(2, avoid="h2")))
            time.sleep(3)
            self.change(partial(operators.retire, stay[0], leaver))
            self.await_handover(f"of {leaver}, retired while reachable")
            self.change(partial(operators.add, stay[1], leaver))
            self.await_handover(f"after adding {leaver} again")

    def _restart_every_host(self) -> None:
        def roll(cluster: str) -> None:
            for host in self.lab.of(cluster):
                demand = partial(self.service.demand, "RESTART_PROCEEDS")
                unsafe = partial(self.service.unsafe_to_stop, host)
                demand(f"{host} is safe to stop", unsafe, now() + RECOVERY)
                demand_alive(self.record, [host])
                self.record.note(f"restart {host}")
                self.lab.kill([host])
                time.sleep(REBOOT)
                self.lab.start(host)
                demand(f"{host} is back", partial(self.service.inactive, host), now() + RECOVERY)

        with self.steady("restarts", group.CLUSTERS):
            together(roll, group.CLUSTERS)

    def _lose_a_cluster(self) -> None:
        dark, *others = self.dice("dark").sample(list(group.CLUSTERS), len(group.CLUSTERS))
        self.await_residents(group.CLUSTERS)
        with self.steady("outage", others):
            self.lab.command("cut", dark, ",".join(others))
            self.record.note(f"cut off {dark}")
            time.sleep(10)
            self.change(partial(self.operators.retire, others[0], dark))
            cycle = partial(self.service.cycle, f"escrow/{resident.name(dark)}", others[1])
            self.service.demand("OUTLIVES_A_CLUSTER", dark, cycle, now() + RECOVERY)
            served = not self.service.cycle(f"inventory/{resident.name(dark)}", others[1])
            failure = "it was not refused" if served else ""
            self.record.demands.append(Demand("STRANDED_IS_REFUSED", dark, failure))
        self.lab.command("heal")
        self.record.note("heal")
        self.change(partial(self.operators.add, others[0], dark))

    def _storm(self, seconds: float) -> None:
        self.record.note("the storm begins")
        lab, record = self.lab, self.record
        with Crew() as crew:
            for name in group.CLUSTERS:
                crew.repeat(
                    ClusterFaults(lab, record, self.dice(name), crew.stopping, name).step, 2
                )
            crew.repeat(NetworkFaults(lab, record, self.dice("network"), crew.stopping).step, 0)
            crew.repeat(QuotaFault(lab, record, self.dice("quota"), crew.stopping).step, 0)
            rivals = [self.dice(f"operator {n}") for n in range(2)]
            crew.repeat(lambda: together(self.operators.meddle, rivals), 3)
            time.sleep(seconds)
        demand_alive(record, lab.hosts)
        together(lab.start, [host for host in lab.hosts if not host.alive()])
        record.note("everything is healed")
