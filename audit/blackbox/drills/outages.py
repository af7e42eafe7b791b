"""Faults beneath TCP that come and go, between shipped clients and hosts, and between hosts."""

import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import ClassVar

from .. import group, stock
from ..crew import Crew
from ..library import LibraryClient, java, native
from ..record import now
from ..service import RECOVERY
from ..stage import Stage
from ..wires import GAMES, End, Wires

HOME = "use"
STATE_BYTES = 3000
OWNED = 12  # By each client.
OUTAGE, LASTING, REST = 4, 10, 6
LONGEST = 5  # Seconds that a call may take beside a lasting fault, or after an outage.
RESUMING = 2  # Seconds from the end of an outage between clusters until calls have resumed.
FORGETTING = 20  # Seconds after which a client has forgotten that a host was slow.
RULES = ["CALLS_RESUME", "SAVES_GO_ON", "OWNERS_KEEP_THEIR_OBJECTS"]
RESET = "meta l4proto tcp reject with tcp reset"
UNROUTED = "reject with icmp type host-unreachable"
NARROW = "meta length > 1400 drop"
HOLLOW = "meta length > 80 drop"  # As a proxy that accepts connections, and delivers nothing.
SOME_FLOWS = "meta l4proto tcp jhash tcp sport . tcp dport mod 3 == 0 drop"  # A bad link of three.


class Timed(Stage):
    own_network = True

    @contextmanager
    def fault(self, what: str, rule: str, limit: float, whole: bool) -> Iterator[None]:
        """If the fault is whole, calls are timed from its end."""
        start = now()
        yield
        self.wires.heal()
        since = now() if whole else start
        time.sleep(REST)
        while any(began < now() - REST for _, began in list(self.open)):
            time.sleep(0.1)
        waits: dict[str, float] = {}
        for who, began, ended in [*self.spans, *((*each, now()) for each in list(self.open))]:
            if ended > since:
                waits[who] = max(waits.get(who, 0), round(ended - max(began, since), 2))
        self.record.note(f"{what}: {dict(sorted(waits.items()))}")
        self.expect(rule, max(waits.values()) <= limit, what, waits)

    def lay_wires(self, stack: ExitStack) -> None:
        self.wires = Wires(self.lab)
        self.spans: list[tuple[str, float, float]] = []
        self.open: set[tuple[str, float]] = set()
        stack.enter_context(self.wires.laid())
        self.service.full_service(now())

    @contextmanager
    def timed(self, who: str) -> Iterator[None]:
        self.open.add(call := (who, now()))
        yield
        self.spans.append((*call, now()))
        self.open.discard(call)

    def owner(self, client: LibraryClient, key: str, who: str) -> Callable[[], None]:
        """Gives a step that saves and reads."""
        grant = client.activate(key)
        version = grant.version

        def step() -> None:
            nonlocal version
            with self.timed(who):
                save = client.write(grant, version + 1, STATE_BYTES)
            version += save.possible
            with self.timed(who):
                read = client.do("read", grant)
            kept = save.ok and read.ok and client.glance(grant).owned
            self.expect("OWNERS_KEEP_THEIR_OBJECTS", kept, save, read)

        return step


class ClientPaths(Timed):
    topology = group.plain({HOME: 5})
    del topology["classes"]["escrow"]
    promises: ClassVar = {"Clients ride out faults beneath TCP": RULES}

    def play(self) -> None:
        with ExitStack() as stack:
            self.lay_wires(stack)
            clients = [
                stack.enter_context(LibraryClient(self.lab, self.record, HOME, each.__name__, each))
                for each in (java, native)
            ]
            crew = stack.enter_context(Crew())
            for client in clients:
                for key in stock.names(client.label, OWNED, ["inventory"]):
                    crew.repeat(self.owner(client, key, client.label), 0.1)
            time.sleep(REST)
            self.harm()

    def harm(self) -> None:
        self._outages([GAMES], self.lab.hosts)
        one = self.lab.leader(HOME)
        self._lasting("one host takes no large packet", [GAMES], one, NARROW, back=False)
        self._lasting("one host sends no large packet", one, [GAMES], NARROW, back=False)
        self._lasting("three hosts have narrow paths", self.lab.hosts[:3], [GAMES], NARROW)
        self._lasting("one host only shakes hands", one, [GAMES], HOLLOW)
        self._lasting("one host is unrouted", one, [GAMES], UNROUTED)
        self._partly([GAMES], self.lab.hosts)

    def _outages(self, side: Sequence[End], other: Sequence[End]) -> None:
        outage = partial(self.fault, rule="CALLS_RESUME", limit=LONGEST, whole=True)
        for what, harm in {
            "resets": partial(self.wires.harm, side, other, RESET),
            "no route": partial(self.wires.harm, side, other, UNROUTED),
            "nothing goes out": partial(self.wires.harm, side, other, back=False),
            "nothing comes back": partial(self.wires.harm, other, side, back=False),
            "only handshakes pass": partial(self.wires.harm, side, other, HOLLOW),
        }.items():
            with outage(what):
                harm()
                time.sleep(OUTAGE)
        with outage("the link flaps"):
            for _ in range(8):
                self.wires.heal()
                time.sleep(0.3)
                self.wires.harm(side, other)
                time.sleep(0.6)

    def _partly(self, side: Sequence[End], other: Sequence[End]) -> None:
        self._lasting("a third of the connections are dead", side, other, SOME_FLOWS, back=False)
        self._lasting("one packet in twenty is lost", side, other, "numgen random mod 20 < 1 drop")
        with self.fault("answers are forgotten every 2 s", "SAVES_GO_ON", LONGEST, whole=False):
            for _ in range(LASTING // 2):
                self.wires.forget(other, side, back=False)
                time.sleep(2)

    def _lasting(
        self, what: str, side: Sequence[End], other: Sequence[End], rule: str, back: bool = True
    ) -> None:
        with self.fault(what, "SAVES_GO_ON", LONGEST, whole=False):
            self.wires.harm(side, other, rule, back)
            time.sleep(LASTING)


class Relapses(ClientPaths):
    """The clients lose three hosts of five in each way twice. The first time is the control."""

    promises: ClassVar = {"A host that fails again is given up as soon": RULES[1:]}

    def harm(self) -> None:
        for name, rule in {"narrow": NARROW, "hollow": HOLLOW, "unrouted": UNROUTED}.items():
            for turn in ("once", "again"):
                self._lasting(f"{name} {turn}", self.lab.hosts[:3], [GAMES], rule)
            time.sleep(FORGETTING)


class HostPaths(ClientPaths):
    promises: ClassVar = {"Hosts ride out faults beneath TCP": RULES}

    def harm(self) -> None:
        hosts = self.lab.hosts
        self._outages(hosts[:3], hosts)
        self._partly(hosts, hosts)


class Outages(Timed):
    """Clusters lose each other six times. With `--tls`, it shows `tls-outage-resumes-late`."""

    topology = group.plain(dict.fromkeys((HOME, "usc", "can"), 3))
    promises: ClassVar = {
        "Calls between clusters resume soon after an outage": [
            "CALLS_RESUME",
            "OWNERS_KEEP_THEIR_OBJECTS",
        ]
    }

    def play(self) -> None:
        lab = self.lab
        with ExitStack() as stack:
            self.lay_wires(stack)
            clients = [
                stack.enter_context(LibraryClient(lab, self.record, cluster, cluster))
                for cluster in lab.clusters
            ]
            crew = stack.enter_context(Crew())
            for client in clients:
                for key in stock.names(client.label, 3, ["escrow"]):
                    crew.repeat(self.owner(client, key, "saves"), 0.2)
            # No object has another owner, so those that may not wait are the control.
            for mode in ("wait", "fail"):
                for n, key in enumerate(stock.names(mode, 6, ["inventory"])):
                    tour = clients[n % 3 :] + clients[: n % 3]
                    crew.repeat(partial(self._roam, tour, key, mode), 0)
            time.sleep(RECOVERY / 2)
            for n in range(6):
                dark = lab.of(lab.clusters[n % 3])
                with self.fault(f"outage {n + 1}", "CALLS_RESUME", RESUMING, whole=True):
                    self.wires.harm(dark, [host for host in lab.hosts if host not in dark])
                    time.sleep(OUTAGE)

    def _roam(self, clients: list[LibraryClient], key: str, mode: str) -> None:
        for client in clients:
            with self.timed(f"moves that {mode}"):
                grant = client.activate(key, mode, 30_000)
            if grant.ok:
                client.write(grant, grant.version + 1, STATE_BYTES, release=True)
            time.sleep(0.2)
