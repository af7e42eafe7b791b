"""A shard saves on new members, who are lost before the surviving voter knows that it has."""

import json
import time
from functools import partial
from typing import ClassVar

from .. import group, states, steps
from ..crew import until
from ..lab import Host, LabError
from ..record import now
from ..service import RECOVERY
from ..session import Holding, Session
from ..stage import Stage

HOME, KEY = "use", "inventory/saved"


class Unrecorded(Stage):
    topology = group.plain({HOME: 8}) | {"shards": 1, "heap": "192MiB", "classes": {}}
    promises: ClassVar = {
        "The member that a failover left out is never served": [
            "SAVED_WITHOUT_THE_MEMBER",
            "RECOVERY_PROCEEDS",
            "OLDER_IS_REFUSED",
        ]
    }
    rebuilds = True  # Whether the other voters are lost too.

    def play(self) -> None:
        leader, spare, *voters = self._voters()
        members = [host for host in self.lab.hosts if host not in (leader, spare, *voters)]
        self._confine(leader, members)
        owner = steps.opened(self, HOME)
        holding = steps.create(owner, KEY)
        self._confine(leader, [*members, spare])
        time.sleep(3)
        roles = self.lab.replicas(HOME, KEY)
        if set(roles) != {host.name for host in members}:
            raise LabError(f"the shard has moved: {roles}")
        primary, backup, left_out = sorted(members, key=lambda h: "primary" not in roles[h.name])

        # The spare is a voter, so the primary hears of its new term, but its report is dropped.
        self.lab.cut_at(primary, ([primary], [leader, *voters]))
        self.lab.kill([left_out])
        failure = self._save(owner, holding, primary, leader)
        lost = [primary, backup, spare, *(voters if self.rebuilds else [])]
        self.lab.switch_off(lost)
        owner.go_silent()
        self.expect("SAVED_WITHOUT_THE_MEMBER", not failure, failure)

        self.lab.cut_at(leader)
        self.lab.start(left_out)
        rebuild = ["--rebuild", "--switched-off", "--unchanged"] if self.rebuilds else []
        steps.recover(self, leader, lost, *rebuild)
        reader = steps.opened(self, HOME)
        claim = steps.claim(reader, KEY, RECOVERY)
        reader.close()
        self.expect("OLDER_IS_REFUSED", claim.outcome == "UNAVAILABLE", claim)

    def _save(self, owner: Session, holding: Holding, primary: Host, leader: Host) -> str:
        """If the write waits for its term to be recorded, the leader is cut off for that."""
        write = partial(owner.write, holding, holding.version + 1, states.fresh())
        owner.only, owner.attempts = [primary], 1
        if write().ok:
            self.record.note("saved before the term was reported")
            return ""
        others = [host for host in self.lab.hosts if host is not leader and not host.killed]
        owner.only = others
        self.lab.cut_at(leader, ([leader], others), (others, [leader]))
        self.lab.cut_at(primary)
        return until(lambda: write().message, now() + RECOVERY)

    def _voters(self) -> list[Host]:
        """All five, the leader first."""
        names: list[str] = []

        def too_few() -> str:
            body = self.lab.get(self.lab.hosts[0], "/v1/cluster").body
            names[:] = sorted(body.get("voters", []), key=lambda name: name != body.get("leader"))
            return "" if len(names) == 5 and body.get("leader") else str(body)

        if failure := until(too_few, now() + 2 * RECOVERY):
            raise LabError(f"no five voters: {failure}")
        return [self.lab.named(f"{HOME}/{name}") for name in names]

    def _confine(self, at: Host, hosts: list[Host]) -> None:
        rule = f"host in ({', '.join(host.name for host in hosts)})"
        file = self.lab.folder.with_name("classes.yaml")
        file.write_text(
            json.dumps({"inventory": {"survive": "rack", "replicas": 3, "rules": [rule]}})
        )
        steps.require(self, at, "class", "apply", str(file), "--wait")


class UnrecordedWithVoters(Unrecorded):
    rebuilds = False
