"""What every part of the audit has: a lab of its own, a record, operators and game servers."""

import random
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import ClassVar

from . import resident
from .api import Answer, Json
from .crew import Crew, together
from .faults import demand_alive
from .lab import BUG, Lab
from .operators import Operators
from .record import Demand, Record, Steady, now
from .resident import Resident
from .roamer import Market, Roamer
from .service import HANDOVER, RECOVERY, Service
from .traveller import Traveller

ROAMERS = 4  # In each cluster.


class Stage:
    topology: ClassVar[Json]
    promises: ClassVar[dict[str, list[str]]]  # The rules that it must try. Any rule may fail it.
    cores = 4  # That it gets to itself, when parts run side by side.
    travellers = 2  # In each cluster, besides the roamers.
    searches = False  # Whether residents look for their writes on the disks.
    one_group = True  # Whether the hosts stay in one group, whose configuration is then watched.
    own_network = False  # Whether it runs in a network namespace, whose traffic it may harm.
    needs_older = False  # Whether it means nothing without `--older`.

    def __init__(self, lab: Lab, record: Record, seed: int, seconds: float) -> None:
        self.lab = lab
        self.record = record
        self.seconds = seconds
        self.dice: Callable[[str], random.Random] = lambda use: random.Random(f"{seed} {use}")
        self.operators = Operators(lab, record)
        self.service = Service(lab, record, self.operators)
        self.residents = {c: Resident(lab, record, c, self.searches) for c in lab.clusters}

    def play(self) -> None:
        raise NotImplementedError

    def run(self) -> None:
        with Crew() as watchers:
            for host in self.lab.hosts if self.one_group else []:
                watchers.repeat(partial(self.operators.watch, host), 0.15)
            self.play()
            self.service.fetch_history()
            demand_alive(self.record, [host for host in self.lab.hosts if not host.killed])
        for log in self.lab.folder.glob("hosts/*/*/host.log"):
            bugs = [line for line in log.read_text(errors="replace").splitlines() if BUG in line]
            self.expect("NO_HOST_LOGS_A_BUG", not bugs, log, *bugs[:1])

    def expect(self, rule: str, holds: object, *evidence: object) -> None:
        what = " ".join(map(str, evidence))
        self.record.demands.append(Demand(rule, f"at {now():.1f}", "" if holds else what or "no"))

    @contextmanager
    def load(self) -> Iterator[None]:
        market = Market()
        with Crew() as crew:
            roamers = [
                Roamer(self.lab, self.record, c, self.dice(f"{c} {n}"), market, crew.stopping)
                for c in self.lab.clusters
                for n in range(ROAMERS)
            ]
            roamers += [
                Traveller(self.lab, self.record, c, self.dice(f"{c} t{n}"), market, crew.stopping)
                for c in self.lab.clusters
                for n in range(self.travellers)
            ]
            servers: list[Roamer | Resident] = [*roamers, *self.residents.values()]
            for server in servers:
                crew.repeat(server.step, 0.05)
            yield
            # Ending the sessions first cuts short those that wait for an object.
            crew.stopping.set()
            together(lambda server: server.session.close(), servers)
        together(lambda server: server.session.close(), servers)

    def change(self, change: Callable[[], Answer]) -> None:
        before = self.operators.latest.version

        def attempt() -> str:
            if self.operators.latest.version > before:
                return ""  # An attempt that was answered UNKNOWN went through.
            answer = change()
            return "" if answer.ok else f"{answer.outcome} {answer.message}"

        self.service.demand("CHANGE_ACCEPTED", f"version {before + 1}", attempt, now() + RECOVERY)

    def await_handover(self, what: str) -> None:
        deadline = now() + RECOVERY + HANDOVER
        self.service.demand("HANDOVER_FINISHES", what, self.service.unfinished, deadline)

    def await_residents(self, clusters: Iterable[str]) -> None:
        since = now()

        def unsettled() -> str:
            return ",".join(c for c in clusters if self.residents[c].settled_at < since)

        self.service.demand("FULL_SERVICE", "residents can work", unsettled, since + RECOVERY)

    @contextmanager
    def steady(self, during: str, clusters: Iterable[str]) -> Iterator[None]:
        self.await_residents(clusters)
        self.record.note(f"phase: {during}")
        start = now()
        yield
        # An eviction shows only at the owner's next call.
        self.await_residents(clusters)
        self.record.steady += [Steady(during, resident.name(c), start, now()) for c in clusters]
