"""One cluster votes for a change and goes dark. The others decide another, and forget it."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import ClassVar

from .. import disks, group, steps, stock
from ..crew import together, until
from ..lab import Host, LabError
from ..record import now
from ..service import RECOVERY
from ..stage import Stage

FORGETFUL, FAR = ("use", "usc"), "aus"
LOSER, WINNER = "the losing change", "the winning change"


class LosingVote(Stage):
    """No host that is left has heard of the winner."""

    topology = group.plain({**dict.fromkeys(FORGETFUL, 3), FAR: 4}) | {
        "shards": 2,
        "rtt": str(Path(__file__).with_name("far.csv")),
    }
    promises: ClassVar = {
        "A change that lost its vote never takes the winner's number": [
            "RECOVERY_PROCEEDS",
            "SILENT_HOST_IS_AWAITED",
            "LOSER_STAYS_OUT",
            "CHANGE_ACCEPTED",
        ]
    }
    winner_is_heard = False

    def play(self) -> None:
        lab = self.lab
        stock.lay(self, FAR, stock.names("far", 4, ["inventory"]))
        names = lab.get(lab.leader(FAR)[0], "/v1/cluster").body["voters"]
        *voters, spare = sorted(lab.of(FAR), key=lambda host: host.name not in names)
        survivors = [lab.of(cluster)[0] for cluster in FORGETFUL]
        lost = {cluster: lab.of(cluster)[1:] for cluster in FORGETFUL}
        before = self.operators.latest.version
        self._vote_alone(voters)
        near = [host for host in lab.hosts if host.cluster != FAR]
        together(lab.start, [*near, spare] if self.winner_is_heard else near)
        for survivor in survivors:
            mended = partial(self.service.unmended, survivor)
            self.service.demand("FULL_SERVICE", str(survivor), mended, now() + RECOVERY)
        lab.kill(survivors)

        decide = partial(self._propose, lost[FORGETFUL[0]][0], WINNER, "h2", before)
        self.service.demand("CHANGE_ACCEPTED", WINNER, decide, now() + 2 * RECOVERY)
        if self.winner_is_heard and until(partial(self._unheard, spare), now() + RECOVERY):
            raise LabError(f"{spare} never heard of the winner")
        lab.kill([spare, *(host for hosts in lost.values() for host in hosts)])

        together(lab.start, [*survivors, *voters])
        for survivor in survivors:
            steps.recover(self, survivor, lost[survivor.cluster], "--rebuild", "--switched-off")
        for hosts in lost.values():
            steps.replace(self, hosts)
        time.sleep(15)
        status = lab.operate(survivors[0], "status")[1]
        self.expect("SILENT_HOST_IS_AWAITED", f"[{spare}] may have heard" in status, status)
        lab.start(spare)
        for survivor in survivors:
            opened = partial(self.service.inactive, survivor)
            self.service.demand("RECOVERY_PROCEEDS", str(survivor), opened, now() + 2 * RECOVERY)
        for host in lab.hosts:
            listed = lab.get(host, "/v1/config/history").body.get("versions", [])
            comments = {each["version"]: each["comment"] for each in listed}
            self.expect("LOSER_STAYS_OUT", LOSER not in comments.values(), host, comments)
            if self.winner_is_heard:
                self.expect("LOSER_STAYS_OUT", comments.get(before + 1) == WINNER, host, comments)
        self.record.note(f"the versions are {comments}")
        self.change(lambda: self.operators.change_classes(FAR, self._classes("h3")))

    def _vote_alone(self, voters: list[Host]) -> None:
        """Every host dies as soon as these have the vote on their disks."""
        with ThreadPoolExecutor() as pool:
            pool.submit(self._propose, voters[0], LOSER, "h1", self.operators.latest.version)
            end = now() + RECOVERY
            while not all(disks.mentions(host, LOSER.encode()) for host in voters):
                if now() > end:
                    raise LabError("the far cluster never voted")
            time.sleep(0.05)
            self.lab.kill(self.lab.hosts)

    def _propose(self, host: Host, comment: str, shunned: str, after: int) -> str:
        body = {"after": after, "comment": comment, "classes": self._classes(shunned)}
        answer = self.lab.operator.call(host.url, "POST", "/v1/classes", body | {"force": True}, 20)
        return answer.message if self._unheard(host) else ""

    def _classes(self, shunned: str) -> dict[str, object]:
        return {"mail": {"survive": "rack", "rules": [f"prefer host != {shunned}"]}}

    def _unheard(self, host: Host) -> str:
        return "" if self.lab.get(host, "/v1/config").body.get("comment") == WINNER else "not yet"


class LosingVoteBesideASilentHost(LosingVote):
    """The only host that has heard of the winner is off until after the rebuilds."""

    winner_is_heard = True
