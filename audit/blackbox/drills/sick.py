"""Hosts fall sick one at a time, and then each is stopped with SIGTERM and started again."""

import time
from functools import partial
from typing import ClassVar

from .. import group, stock
from ..crew import together
from ..faults import SICKNESSES, sicken, terminate
from ..lab import Host
from ..library import LibraryClient
from ..library_servers import keeping
from ..record import now
from ..service import RECOVERY
from ..stage import Stage

HOME, OTHER = "use", "can"
VERDICT = 10  # Seconds from falling sick to being set aside.
RETURN = 48 + 10  # The longest probation, and some more.


class Sick(Stage):
    topology = group.plain({HOME: 6, OTHER: 3})
    promises: ClassVar = {
        "A sick host costs no owner anything": ["SICK_IS_SET_ASIDE", "WELL_IS_TAKEN_BACK"],
        "Nor does SIGTERM": ["STOPS_IN_TIME", "RESTART_PROCEEDS"],
        "Throughout": ["OWNERS_KEEP_THEIR_OBJECTS", "NO_EVICTION", "WORK_GOES_ON", "FULL_SERVICE"],
    }

    def play(self) -> None:
        dice, hosts = self.dice("sick"), self.lab.of(HOME)
        with (
            self.load(),
            LibraryClient(self.lab, self.record, HOME, "java-owner") as owner,
            keeping(self, owner, stock.names("kept", 40)),
        ):
            with self.steady("sickness", (HOME, OTHER)):
                for n, sickness in enumerate(dice.sample(SICKNESSES, len(SICKNESSES))):
                    self._nurse(
                        self.lab.leader(HOME)[0] if n == 1 else dice.choice(hosts), sickness
                    )
            with self.steady("SIGTERM", (HOME, OTHER)):
                for host in dice.sample(hosts, len(hosts)):
                    self._restart(host)
        self.service.full_service(now())

    def _nurse(self, host: Host, sickness: str) -> None:
        """It first gets back the shards that an earlier sickness cost it."""
        time.sleep(5)
        sicken(self.lab, self.record, host, sickness)
        what = f"{host} {sickness}"
        unnoticed = partial(self._unnoticed, host)
        self.service.demand("SICK_IS_SET_ASIDE", what, unnoticed, now() + VERDICT)
        self.record.note(self._verdict(host))
        time.sleep(3)
        sicken(self.lab, self.record, host, "")
        self.service.demand(
            "WELL_IS_TAKEN_BACK", what, partial(self._verdict, host), now() + RETURN
        )

    def _unnoticed(self, host: Host) -> str:
        return "" if self._verdict(host) else f"{host} is not listed"

    def _verdict(self, host: Host) -> str:
        witness = next(other for other in self.lab.of(HOME) if other is not host)
        listed = self.lab.get(witness, "/v1/repair").body.get("sick", [])
        return " ".join(str(row) for row in listed if host.name in row.values())

    def _restart(self, host: Host) -> None:
        demand = partial(self.service.demand, "RESTART_PROCEEDS")
        demand(f"{host} may stop", partial(self.service.unsafe_to_stop, host), now() + RECOVERY)
        terminate(self.lab, self.record, [host])
        self.lab.start(host)
        demand(f"{host} is back", partial(self.service.inactive, host), now() + RECOVERY)


class SickRacks(Sick):
    """Busy spells spend the budget of verdicts. Whole racks then fall sick, one after another."""

    topology = group.plain({HOME: 12}) | {"clusters": {HOME: {"hosts": 12, "racks": 4}}}
    del topology["classes"]["escrow"]
    promises: ClassVar = {
        "A sick rack is set aside whatever the budget": [
            "SICK_IS_SET_ASIDE",
            "WELL_IS_TAKEN_BACK",
            "OWNERS_KEEP_THEIR_OBJECTS",
        ]
    }

    def play(self) -> None:
        dice, hosts = self.dice("sick"), self.lab.hosts
        with (
            LibraryClient(self.lab, self.record, HOME, "java-owner") as owner,
            keeping(self, owner, stock.names("kept", 96, ["inventory"])),
        ):
            time.sleep(20)
            for host in dice.sample(hosts, 8):
                sicken(self.lab, self.record, host, SICKNESSES[0])
                sicken(self.lab, self.record, host, "")
            for n, sickness in enumerate(SICKNESSES):
                rack = [host for host in hosts if host.rack == f"r{n + 1}"]
                together(partial(sicken, self.lab, self.record, sickness=sickness), rack)
                start = now()
                for host in rack:
                    unnoticed = partial(self._unnoticed, host)
                    self.service.demand("SICK_IS_SET_ASIDE", sickness, unnoticed, start + VERDICT)
                self.record.note(f"{sickness}: aside after {now() - start:.1f} s")
                time.sleep(5)
                together(partial(sicken, self.lab, self.record, sickness=""), rack)
                for host in rack:
                    aside = partial(self._verdict, host)
                    self.service.demand("WELL_IS_TAKEN_BACK", sickness, aside, now() + RETURN)
                time.sleep(5)
        self.service.full_service(now())


class WarmRestarts(Sick):
    """Each is restarted under load, and compiles its rare code ahead as `tenure host` does."""

    topology = group.plain({HOME: 4}) | {
        "java-options": ["-XX:+UnlockExperimentalVMOptions", "-XX:+AOTCompileEagerly"]
    }
    del topology["classes"]["escrow"]
    promises: ClassVar = {
        "A host that warms up costs no owner anything": [
            "RESTART_PROCEEDS",
            "HOST_WARMS_UP",
            "OWNERS_KEEP_THEIR_OBJECTS",
        ]
    }

    def play(self) -> None:
        with (
            LibraryClient(self.lab, self.record, HOME, "java-owner") as owner,
            keeping(self, owner, stock.names("kept", 40, ["inventory"])),
        ):
            for host in self.lab.hosts:
                self._restart(host)
            for host in self.lab.hosts:
                self.service.demand("HOST_WARMS_UP", str(host), partial(_cold, host), now() + 90)
        saves = [call.end - call.start for call in self.record.calls if call.op == "write"]
        self.record.note(f"the longest save takes {max(saves):.2f} s")
        self.service.full_service(now())


def _cold(host: Host) -> str:
    since_start = host.data.with_name("host.log").read_text().rpartition("is listening")[2]
    return "" if "is warm" in since_start else "it has not said so"
