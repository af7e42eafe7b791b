"""The hosts of a retired cluster restart in turn, while an owner has yet to save."""

import time
from functools import partial
from typing import ClassVar

from .. import group, steps
from ..crew import Crew, together, until
from ..faults import restart
from ..judge.leases import lease_end
from ..lab import Host, LabError
from ..record import now
from ..service import RECOVERY
from ..session import Session, held
from ..stage import Stage

RETIRED, HEIR = "a", "b"
KEY = "escrow/last"
MINUTE = 59  # Seconds after the retirement.
REJOINING = 3  # Seconds. A save needs all three hosts.
PROMISE = "A retired cluster's owners have a minute to save"
RULES = ["LEASE_LASTS_THE_MINUTE", "LAST_SAVE_IS_TAKEN", "GRANT_SEES_EVERYTHING"]


class Minute(Stage):
    """The cluster is added again, and its old leader is elected again."""

    topology = group.plain(dict.fromkeys((RETIRED, HEIR, "c"), 3)) | {"shards": 4}
    del topology["rtt"]
    promises: ClassVar = {PROMISE: ["ELECTED_AGAIN", *RULES]}
    added_again = True
    aided = True  # Whether the old leader is made the only candidate.
    restarts_after, save_at = 4, 45  # Seconds.

    def play(self) -> None:
        owner, spare = steps.opened(self, RETIRED), steps.opened(self, RETIRED)
        grant = steps.claim(owner, KEY, RECOVERY, create=True)
        first = owner.save(holding := held(grant))
        self.expect("FULL_SERVICE", first.ok and grant.needs_standing, grant, first)
        retired = now()
        with Crew() as renewals:
            for _ in range(6):
                renewals.repeat(partial(owner.renew, 1), 0.3)
            self.change(partial(self.operators.retire, HEIR, RETIRED, HEIR))
            if self.added_again:
                self.change(partial(self.operators.add, HEIR, RETIRED))
            time.sleep(self.restarts_after)
            (leader,) = self.lab.leader(RETIRED)
            others = [host for host in self.lab.of(RETIRED) if host is not leader]
            if self.aided:
                self._restart_as_only_candidate(leader, others, spare)
            else:
                restart(self.lab, self.record, [leader])
            for host in others:
                time.sleep(8)
                restart(self.lab, self.record, [host])
            time.sleep(max(REJOINING, retired + self.save_at - now()))
            if now() > retired + MINUTE - 2:
                raise LabError("three restarts do not fit in the minute on this machine")
            self.expect("LAST_SAVE_IS_TAKEN", (save := owner.save(holding)).ok, save)
        calls = (call for call in self.record.calls if call.session == owner.label and not call.key)
        end = lease_end(grant, sorted(calls, key=lambda call: call.end))
        self.expect(
            "LEASE_LASTS_THE_MINUTE", end > min(now(), retired + MINUTE), end - retired, "s"
        )
        together(Session.close, (owner, spare))
        reader = steps.opened(self, HEIR)
        self.expect("FULL_SERVICE", (claim := steps.claim(reader, KEY, RECOVERY)).ok, claim)
        reader.close()

    def _restart_as_only_candidate(self, leader: Host, others: list[Host], spare: Session) -> None:
        """The other voters lack the last entry of its log, and cannot hear each other."""
        self.lab.game_server.call(leader.url, "GET", "/health")  # Connects ahead of the cut.
        for host in others:
            self.lab.cut_at(host, (others[:1], others[1:]), (others[1:], others[:1]))
        self.lab.cut_at(leader, ([leader], others))
        # A retired cluster opens no session, but closing one makes an entry too.
        self.lab.game_server.call(leader.url, "DELETE", f"/v1/sessions/{spare.id}", timeout=0.5)
        restart(self.lab, self.record, [leader])

        def another() -> str:
            name = self.lab.get(leader, "/v1/cluster").body.get("leader")
            return "" if name == leader.name else f"the leader is {name}"

        failure = until(another, now() + 5)
        together(self.lab.cut_at, others)
        self.expect("ELECTED_AGAIN", not failure, failure)


class MinuteStayingRetired(Minute):
    added_again = False
    restarts_after, save_at = 21, 54  # For 20 s the cluster's own standing would do.


class MinuteUnaided(Minute):
    promises: ClassVar = {PROMISE: RULES}
    aided = False
