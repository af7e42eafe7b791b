"""Faults. Each lane deals itself one at a time from a seeded deck, and undoes it; lanes overlap."""

import random
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator

from . import cpu, disks, group
from .crew import together, until
from .lab import Host, Lab, LabError
from .record import Demand, Record, Tampering, now
from .session import Session, held

Fault = Callable[[], None]

SICKNESSES = ("--late 100ms", "--disk 150ms", "--stall 400ms", "--stall 45ms --every 50ms")
STOPPING = 20 + 2  # Seconds that a host may take over SIGTERM, and a little for Java to exit.


class Lane:
    def __init__(
        self, lab: Lab, record: Record, dice: random.Random, stopping: threading.Event
    ) -> None:
        self._lab = lab
        self._record = record
        self._dice = dice
        self._stopping = stopping
        self._deck = self._deal()

    def faults(self) -> list[Fault]:
        raise NotImplementedError

    def step(self) -> None:
        if not self._stopping.wait(self._dice.uniform(1, 9)):
            next(self._deck)()

    def _deal(self) -> Iterator[Fault]:
        while True:
            faults = self.faults()
            yield from self._dice.sample(faults, len(faults))

    def _linger(self) -> None:
        """For less than a failure takes to notice, up to longer than every lease."""
        self._stopping.wait(self._dice.choice((0.2, 1, 2, 4, 7, 13, 25)))


class ClusterFaults(Lane):
    """Only one host's disk is ever tampered with, which is what a cluster promises to survive."""

    def __init__(
        self, lab: Lab, record: Record, dice: random.Random, stopping: threading.Event, name: str
    ) -> None:
        super().__init__(lab, record, dice, stopping)
        self._hosts = lab.of(name)
        self._victim = dice.choice(self._hosts)

    def faults(self) -> list[Fault]:
        targets = (self._leader, self._two, self._rack, lambda: self._hosts)
        stops = [self._aimed(act, aim) for act in (self._kill, self._pause) for aim in targets]
        stops += [self._aimed(self._terminate, aim) for aim in (self._leader, self._two)]
        ills = [
            self._starve,
            self._aimed(self._sicken, self._leader),
            self._aimed(self._sicken, self._two),
        ]
        return [*stops, *ills, *[self._wipe, self._roll_back, self._corrupt] * 2]

    @staticmethod
    def _aimed(act: Callable[[list[Host]], None], aim: Callable[[], list[Host]]) -> Fault:
        return lambda: act(aim())

    def _leader(self) -> list[Host]:
        return self._lab.leader(self._hosts[0].cluster)

    def _two(self) -> list[Host]:
        return self._dice.sample(self._hosts, 2)

    def _rack(self) -> list[Host]:
        rack = self._dice.choice(self._hosts).rack
        return [host for host in self._hosts if host.rack == rack]

    def _kill(self, hosts: list[Host]) -> None:
        self._record.note(f"kill {_names(hosts)}")
        self._stop(hosts)
        self._linger()
        together(self._start, hosts)

    def _terminate(self, hosts: list[Host]) -> None:
        terminate(self._lab, self._record, hosts)
        self._linger()
        together(self._start, hosts)

    def _sicken(self, hosts: list[Host]) -> None:
        for host in hosts:
            sicken(self._lab, self._record, host, self._dice.choice(SICKNESSES))
        self._linger()
        together(lambda host: sicken(self._lab, self._record, host, ""), hosts)

    def _pause(self, hosts: list[Host]) -> None:
        self._record.note(f"pause {_names(hosts)}")
        together(lambda host: self._lab.command("pause", str(host)), hosts)
        self._linger()
        together(lambda host: self._lab.command("resume", str(host)), hosts)
        self._record.note(f"resume {_names(hosts)}")

    def _starve(self) -> None:
        """Harder than any owner is promised to outlast."""
        self._record.note(f"starve {_names(self._hosts)}")
        with cpu.starved([[host] for host in self._hosts], 3, self._dice):
            self._linger()
        self._record.note(f"feed {_names(self._hosts)}")

    def _wipe(self) -> None:
        def wipe() -> str:
            shutil.rmtree(self._victim.data)
            return "wipe"

        self._tamper(wipe)

    def _roll_back(self) -> None:
        victim = self._victim
        snapshot = victim.data.with_name("snapshot")
        victim.signal(signal.SIGSTOP)
        self._stopping.wait(0.1)
        shutil.copytree(victim.data, snapshot)
        victim.signal(signal.SIGCONT)
        self._linger()

        def restore() -> str:
            shutil.rmtree(victim.data)
            snapshot.rename(victim.data)
            return "roll back"

        self._tamper(restore)

    def _corrupt(self) -> None:
        self._tamper(lambda: f"corrupt {disks.corrupt(self._victim, self._dice)} of")

    def _tamper(self, damage: Callable[[], str]) -> None:
        """Sometimes the whole cluster restarts too, so that nobody remembers what was lost."""
        hosts = self._hosts if self._dice.random() < 0.3 else [self._victim]
        start = now()
        self._stop(hosts)
        self._record.note(f"kill {_names(hosts)}, and {damage()} {self._victim}")
        self._record.tamperings.append(Tampering(str(self._victim), start, now()))
        together(self._start, hosts)

    def _stop(self, hosts: list[Host]) -> None:
        demand_alive(self._record, hosts)
        self._lab.kill(hosts)

    def _start(self, host: Host) -> None:
        try:
            self._lab.start(host)
        except LabError as refusal:
            if host is not self._victim:
                raise
            # A host may refuse a damaged folder. Its operator then gives it an empty one.
            self._record.note(f"wipe {host}, which does not start: {refusal}")
            start = now()
            shutil.rmtree(host.data)
            self._record.tamperings.append(Tampering(str(host), start, now()))
            self._lab.start(host)
        self._record.note(f"started {host}")


class Restarts(Lane):
    """Kills some hosts of the group, and leaves their disks alone."""

    def faults(self) -> list[Fault]:
        return [self._restart]

    def _restart(self) -> None:
        hosts = self._dice.sample(self._lab.hosts, self._dice.randint(1, 2))
        restart(self._lab, self._record, hosts, self._linger)


class NetworkFaults(Lane):
    def faults(self) -> list[Fault]:
        divisible = all(len(self._lab.of(cluster)) > 1 for cluster in self._lab.clusters)
        return [self._isolate, self._split, self._pair, *([self._cut_hosts] if divisible else [])]

    def _isolate(self) -> None:
        first, *others = self._clusters()
        self._cut([first], others)

    def _split(self) -> None:
        clusters = self._clusters()
        self._cut(clusters[:2], clusters[2:])

    def _pair(self) -> None:
        clusters = self._clusters()
        self._cut(clusters[:1], clusters[1:2])

    def _cut_hosts(self) -> None:
        hosts = [str(host) for host in self._lab.of(self._clusters()[0])]
        self._dice.shuffle(hosts)
        size = self._dice.randint(1, len(hosts) // 2)
        self._cut(hosts[:size], hosts[size:])

    def _clusters(self) -> list[str]:
        return self._dice.sample(self._lab.clusters, len(self._lab.clusters))

    def _cut(self, one: list[str], other: list[str]) -> None:
        sides = self._dice.sample([",".join(one), ",".join(other)], 2)
        words = ["cut", *sides, *self._dice.choice(([], ["--one-way"]))]
        _insist(self._lab, self._record, *words)
        self._linger()
        _insist(self._lab, self._record, "heal")


class QuotaFault(Lane):
    """Saves more ballast than the small host has room for, and later deletes it."""

    def faults(self) -> list[Fault]:
        return [self._fill]

    def _fill(self) -> None:
        session = Session(self._lab, self._record, group.SMALL.split("/")[0], "ballast")
        if not session.open().ok:
            return
        holdings = []
        for _ in range(2 * group.SMALL_QUOTA // group.MIB):
            if self._stopping.is_set() or not session.live:
                break
            grant = session.activate("ballast")
            if grant.ok:
                holdings.append(held(grant))
                session.save(holdings[-1], group.MIB)
        used = disks.used(self._lab.named(group.SMALL)) // group.MIB
        self._record.note(f"{len(holdings)} MiB of ballast; {group.SMALL} uses {used} MiB")
        self._linger()
        for holding in holdings:
            if self._stopping.is_set() or not session.live:
                break
            session.do("delete", holding)
        session.close()
        if len(holdings) * group.MIB > group.SMALL_QUOTA:
            self._stopping.wait(60)


def restart(
    lab: Lab, record: Record, hosts: list[Host], meanwhile: Callable[[], object] = lambda: None
) -> None:
    demand_alive(record, hosts)
    record.note(f"kill {_names(hosts)}")
    lab.kill(hosts)
    meanwhile()
    together(lab.start, hosts)
    record.note(f"started {_names(hosts)}")


def terminate(lab: Lab, record: Record, hosts: list[Host]) -> None:
    demand_alive(record, hosts)
    record.note(f"SIGTERM to {_names(hosts)}")
    start = now()
    for host in hosts:
        host.killed = True
        host.signal(signal.SIGTERM)
    late = until(lambda: _names([host for host in hosts if host.alive()]), start + STOPPING)
    record.demands.append(Demand("STOPS_IN_TIME", f"from {start:.1f}, these still run", late))
    record.note(f"{_names(hosts)} took {now() - start:.1f} s to stop")
    lab.kill(hosts)


def sicken(lab: Lab, record: Record, host: Host, sickness: str) -> None:
    """With no sickness, it is well again. A host that has only just started may not answer yet."""
    _insist(lab, record, "slow", str(host), *sickness.split())


def _insist(lab: Lab, record: Record, *words: str) -> None:
    """The command fails while another lane stops or starts a host, and is safe to repeat."""

    def attempt() -> str:
        try:
            lab.command(*words)
        except LabError as failure:
            record.note(str(failure))
            return str(failure)
        return ""

    if failure := until(attempt, now() + 20):
        raise LabError(failure)
    record.note(" ".join(words))


def pause(record: Record, hosts: list[Host], seconds: float) -> None:
    record.note(f"pause {_names(hosts)} for {seconds:.1f} s")
    together(lambda host: host.signal(signal.SIGSTOP), hosts)
    time.sleep(seconds)
    together(lambda host: host.signal(signal.SIGCONT), hosts)


def demand_alive(record: Record, hosts: list[Host]) -> None:
    for host in hosts:
        failure = "" if host.alive() else f"it had ended by itself at {now():.1f}; see its log"
        record.demands.append(Demand("NO_HOST_CRASHES", f"{host} runs", failure))


def _names(hosts: list[Host]) -> str:
    return ",".join(map(str, hosts))
