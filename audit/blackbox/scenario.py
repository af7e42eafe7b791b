"""The run: planned work first, where much is promised, then a storm, then recovery."""

import random
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial

from . import group, resident
from .api import Answer
from .crew import Crew, together
from .faults import ClusterFaults, NetworkFaults, QuotaFault, demand_alive
from .lab import Lab
from .operators import Operators
from .record import Demand, Record, Steady, now
from .resident import Resident
from .roamer import Market, Roamer
from .service import HANDOVER, RECOVERY, Service

ROAMERS = 4  # In each cluster.
REBOOT = 11  # Seconds: past a lease, so that a quick return cannot hide a cluster that stopped.


class Scenario:
    def __init__(self, lab: Lab, record: Record, seed: int) -> None:
        self._lab = lab
        self._record = record
        self._dice: Callable[[str], random.Random] = lambda use: random.Random(f"{seed} {use}")
        self._operators = Operators(lab, record)
        self._service = Service(lab, record, self._operators)
        self._residents = {name: Resident(lab, record, name) for name in group.CLUSTERS}

    def run(self, storm_seconds: float) -> None:
        with Crew() as watchers:
            for host in self._lab.hosts:
                watchers.repeat(partial(self._operators.watch, host), 0.15)
            with self._load():
                self._change_the_group()
                self._restart_every_host()
                self._lose_a_cluster()
                self._storm(storm_seconds)
                healed = now()
            self._service.full_service(healed)
            at = self._operators.latest.clusters[0]
            classes = group.classes(mail_survives="cluster", avoid="h3")
            self._change(partial(self._operators.change_classes, at, classes))
            self._service.fetch_history()
            demand_alive(self._record, self._lab.hosts)

    @contextmanager
    def _load(self) -> Iterator[None]:
        market = Market()
        with Crew() as crew:
            roamers = [
                Roamer(self._lab, self._record, c, self._dice(f"{c} {n}"), market, crew.stopping)
                for c in group.CLUSTERS
                for n in range(ROAMERS)
            ]
            servers: list[Roamer | Resident] = [*roamers, *self._residents.values()]
            for server in servers:
                crew.repeat(server.step, 0.05)
            yield
            # Ending the sessions first cuts short those that wait for an object.
            crew.stopping.set()
            together(lambda server: server.session.close(), servers)
        together(lambda server: server.session.close(), servers)

    def _change_the_group(self) -> None:
        operators = self._operators
        leaver, *stay = self._dice("leaver").sample(group.FOUNDERS, len(group.FOUNDERS))
        with self._steady("calm", group.FOUNDERS):
            time.sleep(5)
        with self._steady("changes", stay):
            self._change(partial(operators.add, stay[0], "aus"))
            self._change(partial(operators.change_classes, stay[1], group.classes(2, avoid="h2")))
            time.sleep(3)
            self._change(partial(operators.retire, stay[0], leaver))
            self._await_handover(f"of {leaver}, retired while reachable")
            self._change(partial(operators.add, stay[1], leaver))
            self._await_handover(f"after adding {leaver} again")

    def _restart_every_host(self) -> None:
        def roll(cluster: str) -> None:
            for host in self._lab.of(cluster):
                demand = partial(self._service.demand, "RESTART_PROCEEDS")
                unsafe = partial(self._service.unsafe_to_stop, host)
                demand(f"{host} is safe to stop", unsafe, now() + RECOVERY)
                demand_alive(self._record, [host])
                self._record.note(f"restart {host}")
                self._lab.kill([host])
                time.sleep(REBOOT)
                self._lab.start(host)
                demand(f"{host} is back", partial(self._service.inactive, host), now() + RECOVERY)

        with self._steady("restarts", group.CLUSTERS):
            together(roll, group.CLUSTERS)

    def _lose_a_cluster(self) -> None:
        dark, *others = self._dice("dark").sample(list(group.CLUSTERS), len(group.CLUSTERS))
        self._await_residents(group.CLUSTERS)
        with self._steady("outage", others):
            self._lab.command("cut", dark, ",".join(others))
            self._record.note(f"cut off {dark}")
            time.sleep(10)
            self._change(partial(self._operators.retire, others[0], dark))
            cycle = partial(self._service.cycle, f"escrow/{resident.name(dark)}", others[1])
            self._service.demand("OUTLIVES_A_CLUSTER", dark, cycle, now() + RECOVERY)
            served = not self._service.cycle(f"inventory/{resident.name(dark)}", others[1])
            failure = "it was not refused" if served else ""
            self._record.demands.append(Demand("STRANDED_IS_REFUSED", dark, failure))
        self._lab.command("heal")
        self._record.note("heal")
        self._change(partial(self._operators.add, others[0], dark))

    def _storm(self, seconds: float) -> None:
        self._record.note("the storm begins")
        lab, record = self._lab, self._record
        with Crew() as crew:
            for name in group.CLUSTERS:
                crew.repeat(
                    ClusterFaults(lab, record, self._dice(name), crew.stopping, name).step, 2
                )
            crew.repeat(NetworkFaults(lab, record, self._dice("network"), crew.stopping).step, 0)
            crew.repeat(QuotaFault(lab, record, self._dice("quota"), crew.stopping).step, 0)
            rivals = [self._dice(f"operator {n}") for n in range(2)]
            crew.repeat(lambda: together(self._operators.meddle, rivals), 3)
            time.sleep(seconds)
        demand_alive(record, lab.hosts)
        together(lab.start, [host for host in lab.hosts if not host.alive()])
        record.note("everything is healed")

    def _change(self, change: Callable[[], Answer]) -> None:
        before = self._operators.latest.version

        def attempt() -> str:
            if self._operators.latest.version > before:
                return ""  # An attempt that was answered UNKNOWN went through.
            answer = change()
            return "" if answer.ok else f"{answer.outcome} {answer.message}"

        self._service.demand("CHANGE_ACCEPTED", f"version {before + 1}", attempt, now() + RECOVERY)

    def _await_handover(self, what: str) -> None:
        deadline = now() + RECOVERY + HANDOVER
        self._service.demand("HANDOVER_FINISHES", what, self._service.unfinished, deadline)

    def _await_residents(self, clusters: Iterable[str]) -> None:
        since = now()

        def unsettled() -> str:
            return ",".join(c for c in clusters if self._residents[c].settled_at < since)

        self._service.demand("FULL_SERVICE", "residents can work", unsettled, since + RECOVERY)

    @contextmanager
    def _steady(self, during: str, clusters: Iterable[str]) -> Iterator[None]:
        self._await_residents(clusters)
        self._record.note(f"phase: {during}")
        start = now()
        yield
        # An eviction shows only at the owner's next call.
        self._await_residents(clusters)
        self._record.steady += [Steady(during, resident.name(c), start, now()) for c in clusters]
