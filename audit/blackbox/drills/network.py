"""The network fails beneath TCP: it forgets connections, and drops some packets or some paths."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from itertools import pairwise
from typing import ClassVar

from .. import group, stock
from ..api import Json
from ..crew import Crew, together
from ..faults import terminate
from ..lab import Host
from ..library import LibraryClient
from ..library_servers import keeping
from ..record import now
from ..service import RECOVERY
from ..session import Holding, held
from ..stage import Stage
from ..steps import claim, create, opened
from ..wires import Wires

HOME, AWAY, THIRD = "use", "can", "deu"
STATE_BYTES = 3000
SAVERS = 16
NARROW = "meta length > 1400 drop"
LOSSY = "numgen random mod 100 < 2 drop"
OUTAGE = 4
RESUMING = 1  # Seconds from an outage's end to the first save.
LONGEST_GAP = 5  # Between two saves of one object, once a fault has begun.
NOTICING = 20  # Seconds until a broken path is named, and until a mended one no longer is.


class Network(Stage):
    topology = group.plain({HOME: 4, AWAY: 3, THIRD: 3})
    own_network = True
    promises: ClassVar = {
        "Silent connections are replaced": ["FORGETTING_IS_RIDDEN_OUT", "CALLS_RESUME"],
        "Broken paths are gone around, and named": [
            "SAVES_GO_ON",
            "PATH_IS_NAMED",
            "MENDED_PATH_IS_FORGOTTEN",
            "MOVES_GO_AROUND",
            "APPROVED_STOP_IS_SAFE",
        ],
        "Throughout": ["OWNERS_KEEP_THEIR_OBJECTS", "FULL_SERVICE"],
    }

    def play(self) -> None:
        self._wires = Wires(self.lab)
        self._saved: dict[str, list[float]] = {}
        with self._wires.laid():
            self.service.full_service(now())
            with (
                self.load(),
                LibraryClient(self.lab, self.record, HOME, "java-owner") as owner,
                keeping(self, owner, stock.names("kept", 16, ["inventory"])),
                self._saving(),
            ):
                self._silence_connections()
                self._break_paths()
                self._narrow_a_tunnel()
                self._stop_the_leader_beside_a_lost_path()
            self.service.full_service(now())

    def _silence_connections(self) -> None:
        for _ in range(2):
            with self._saves_go_on("FORGETTING_IS_RIDDEN_OUT", "connections are forgotten"):
                self._wires.forget(self.lab.hosts, self.lab.hosts)
                time.sleep(6)
        hosts = self.lab.of(HOME)
        self._wires.harm(hosts, hosts)
        time.sleep(OUTAGE)
        self._wires.heal()
        ended = now()
        time.sleep(2 * RESUMING)
        waits = [min((t for t in s if t > ended), default=now()) - ended for s in self._times()]
        self.record.note(f"saves resume {min(waits):.2f} to {max(waits):.2f} s after an outage")
        self.expect("CALLS_RESUME", min(waits) <= RESUMING, f"after {min(waits):.2f} s")
        self._await_calm()
        with self._saves_go_on("SAVES_GO_ON", "one packet in fifty is lost"):
            self._wires.harm(self.lab.hosts, self.lab.hosts, LOSSY)
            time.sleep(8)
        self._await_calm()

    def _break_paths(self) -> None:
        _, (one, other), _ = self._roles()
        self._break([one], [other], NARROW)
        leader, (follower, _), _ = self._roles()
        self._break([leader], [follower], NARROW)
        leader, followers, spare = self._roles()
        self._break([spare], [leader, *followers], NARROW)
        _, followers, spare = self._roles()
        self._break([spare], followers, "drop")

    def _break(self, side: list[Host], other: list[Host], rule: str) -> None:
        what = f"{side[0]} to {','.join(host.name for host in other)}: {rule}"
        with self._saves_go_on("SAVES_GO_ON", what):
            self._wires.harm(side, other, rule)
            drops = "large" if rule == NARROW else "all"
            self._await_named(side[0].name, drops)
            time.sleep(8)
        self._await_calm()

    def _narrow_a_tunnel(self) -> None:
        keys = stock.names("mover", 6, ["inventory"])
        session = opened(self, HOME)
        for key in keys:
            session.save(create(session, key), STATE_BYTES, release=True)
        self._wires.harm(self.lab.of(HOME), self.lab.of(AWAY), NARROW)
        for cluster in (AWAY, HOME):
            together(partial(self._log_in, cluster), keys)
        self._await_named(AWAY, "large")
        session.close()
        self._await_calm()

    def _log_in(self, cluster: str, key: str) -> None:
        session = opened(self, cluster)
        grant = claim(session, key, NOTICING)
        self.expect("MOVES_GO_AROUND", grant.ok, grant)
        if grant.ok:
            session.do("release", held(grant))
        session.close()

    def _stop_the_leader_beside_a_lost_path(self) -> None:
        leader, (one, other), _ = self._roles()
        with self._saves_go_on("APPROVED_STOP_IS_SAFE", f"{one} to {other}: drop; {leader} stops"):
            self._wires.harm([one], [other])
            asking = partial(self.service.unsafe_to_stop, leader)
            self.service.demand("APPROVED_STOP_IS_SAFE", str(leader), asking, now() + RECOVERY)
            terminate(self.lab, self.record, [leader])
            time.sleep(8)
        self._wires.heal()
        self._wires.start(leader)

    @contextmanager
    def _saving(self) -> Iterator[None]:
        """Owners whose states take several packets."""
        session = opened(self, HOME)

        def save(holding: Holding) -> None:
            if session.save(holding, STATE_BYTES).ok:
                self._saved[holding.key].append(now())
            elif (read := session.do("read", holding)).ok:
                holding.version = read.version

        with Crew() as crew:
            for key in stock.names("saver", SAVERS, ["inventory"]):
                self._saved[key] = []
                crew.repeat(partial(save, create(session, key)), 0.2)
            yield
        session.close()

    @contextmanager
    def _saves_go_on(self, rule: str, what: str) -> Iterator[None]:
        self.record.note(what)
        start = now()
        yield
        spans = ([start, *(t for t in times if t > start), now()] for times in self._times())
        gap = max(later - earlier for span in spans for earlier, later in pairwise(span))
        self.record.note(f"an object went unsaved for at most {gap:.1f} s")
        self.expect(rule, gap <= LONGEST_GAP, what, f"left an object unsaved for {gap:.1f} s")

    def _times(self) -> list[list[float]]:
        return [list(times) for times in self._saved.values()]

    def _await_named(self, end: str, drops: str) -> None:
        def unnamed() -> str:
            paths = self._repair().get("brokenPaths", [])
            named = any(
                path["drops"] == drops and end in (path["from"], path["to"].split()[0])
                for path in paths
            )
            return "" if named else f"status has {paths}"

        self.service.demand("PATH_IS_NAMED", end, unnamed, now() + NOTICING)

    def _await_calm(self) -> None:
        def named() -> str:
            return " ".join(map(str, self._repair().get("brokenPaths", ["no status"])))

        def sick() -> str:
            return " ".join(map(str, self._repair().get("sick", ["no status"])))

        self._wires.heal()
        self.service.demand("MENDED_PATH_IS_FORGOTTEN", "after healing", named, now() + NOTICING)
        self.service.demand("FULL_SERVICE", "no host is aside", sick, now() + 2 * RECOVERY)
        mended = partial(self.service.unmended, self.lab.of(HOME)[0])
        self.service.demand("FULL_SERVICE", "repair is done", mended, now() + RECOVERY)

    def _repair(self) -> Json:
        return self.lab.get(self.lab.leader(HOME)[0], "/v1/repair").body

    def _roles(self) -> tuple[Host, list[Host], Host]:
        """The leader, the two other voters, and the host that does not vote."""
        (leader,) = self.lab.leader(HOME)
        voters = self.lab.get(leader, "/v1/cluster").body["voters"]
        others = [host for host in self.lab.of(HOME) if host is not leader]
        *followers, spare = sorted(others, key=lambda host: host.name not in voters)
        return leader, followers, spare
