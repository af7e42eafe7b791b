"""Every copy of some shards is wiped, and the runbook for lost shards is followed."""

import shutil
import time
from functools import partial
from typing import ClassVar

from .. import group, stock
from ..api import Answer
from ..crew import together
from ..faults import restart
from ..lab import Host, LabError
from ..record import OK, UNKNOWN, Abandonment, Tampering, now
from ..service import RECOVERY
from ..stage import Stage

HOME, OTHERS = "use", ("deu", "swe")
SETTLING = 25  # Seconds until new hosts have their full share, and replicas stay put.
VERDICT = 80 + RECOVERY  # Until an object that was only there is `LOST`.


class GiveUp(Stage):
    topology = group.plain({HOME: 5} | dict.fromkeys(OTHERS, 2), replicas=2)
    promises: ClassVar = {
        "Lost shards are refused and named": ["LOST_SHARD_IS_REFUSED", "LOST_SHARD_IS_LISTED"],
        "Giving them up loses only what it must, and says so": [
            "NOTHING_TO_GIVE_UP",
            "LOSS_IS_SAID",
            "LOST_ONLY_IF_ABANDONED",
            "RESTARTS_ONLY_BY_CONSENT",
            "GRANT_SEES_EVERYTHING",
            "FULL_SERVICE",
        ],
    }

    def play(self) -> None:
        time.sleep(SETTLING)
        keys = stock.lay(self, HOME, stock.names("born", 60) + ["inventory", "escrow"] * 20)
        keys += stock.lay(self, HOME, stock.lay(self, OTHERS[0], stock.names("immigrant", 30)))
        gone = stock.lay(self, HOME, stock.names("emigrant", 30) + ["inventory"] * 20)
        stock.lay(self, OTHERS[1], gone)
        answer = self.operators.give_up(HOME)
        self.expect("NOTHING_TO_GIVE_UP", not answer.ok, answer)

        lost = self._wipe([key for key in keys if key.startswith("inventory/")])
        self.service.demand("LOST_SHARD_IS_LISTED", HOME, self._unlisted, now() + RECOVERY)
        for claim in stock.touch(self, HOME, lost, create=True, acceptLoss=True):
            self.expect("LOST_SHARD_IS_REFUSED", claim.outcome == "UNAVAILABLE", claim)

        self.change(partial(self._give_up, lost))
        deadline = now() + VERDICT
        together(partial(self._await_loss, deadline), lost)
        # Consent must empty nothing that is still there.
        stock.touch(self, OTHERS[0], keys[::2] + gone[::2], acceptLoss=True)
        stock.touch(self, HOME, keys + gone, acceptLoss=True)
        self.service.full_service(now())

    def _wipe(self, keys: list[str]) -> list[str]:
        """Wipes two hosts that share a shard, and at most one voter. Gives what only they had."""
        voters = set(self.lab.get(self.lab.of(HOME)[0], "/v1/cluster").body["voters"])
        places = {key: set(self.lab.replicas(HOME, key)) for key in keys}
        pairs = [p for p in places.values() if len(p) == 2 and 2 * len(p & voters) < len(voters)]
        if not pairs:
            raise LabError(f"no shard can be lost without the controller: {places}")
        pair = self.dice("pair").choice(pairs)
        hosts: list[Host] = [host for host in self.lab.of(HOME) if host.name in pair]
        start = now()
        restart(self.lab, self.record, hosts, partial(together, _empty, hosts))
        self.record.tamperings += [Tampering(str(host), start, now()) for host in hosts]
        lost = [key for key in keys if places[key] == pair]
        self.record.note(f"{len(lost)} objects were only on the wiped disks")
        return lost

    def _unlisted(self) -> str:
        body = self.lab.get(self.lab.of(HOME)[0], "/v1/repair").body
        return "" if body.get("lostShards") else str(body)

    def _give_up(self, lost: list[str]) -> Answer:
        start = now()
        answer = self.operators.give_up(HOME)
        if answer.outcome in (OK, UNKNOWN):
            self.record.abandonments.append(Abandonment(HOME, start, now(), tuple(lost)))
        return answer

    def _await_loss(self, deadline: float, key: str) -> None:
        def unsaid() -> str:
            time.sleep(1)
            claims = stock.touch(self, self.dice(key).choice((HOME, *OTHERS)), [key], create=True)
            return "" if any(c.outcome == "LOST" for c in claims) else " ".join(map(str, claims))

        self.service.demand("LOSS_IS_SAID", key, unsaid, deadline)


def _empty(host: Host) -> None:
    shutil.rmtree(host.data)
