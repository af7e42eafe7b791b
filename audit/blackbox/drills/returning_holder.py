"""Objects reach a cluster that goes dark before a standby has them, and returns after a rebuild.

Their sender is rebuilt from a rack that missed the moves, while the receiver is retired and dark.
Its heir cannot save meanwhile, so the handover is still open when the receiver returns.
"""

import signal
import time
from functools import partial
from typing import ClassVar

from .. import group, states, steps, stock
from ..api import Json
from ..crew import together
from ..lab import Host
from ..mail import MailSession
from ..record import Call, Letter, now
from ..session import Holding, Session, held
from ..stage import Stage

SENDER, RECEIVER, HEIR, STANDBY = "use", "aus", "deu", "usc"
FIRST_HEIR = "usw"
NATIVES = 40  # Objects that the receiver has from the start.
SPACING = 0.03  # Seconds between claims, so that the cut meets a move at each of its steps.


class ReturningHolder(Stage):
    topology = group.plain(dict.fromkeys((SENDER, RECEIVER, HEIR, STANDBY), 3)) | {
        "shards": 4,
        "settings": {"standing": "8s", "isolation-limit": "8s", "host-lease": "3s"},
    }
    movers: ClassVar = stock.names("mover", 20, ["escrow"]) + ["escrow"] * 12
    promises: ClassVar = {
        "A move that no standby saw leaves one owner": [
            "ARRIVALS_ARE_UNCOPIED",
            "RECOVERY_PROCEEDS",
            "HELD_IS_REFUSED",
            "GRANT_SEES_EVERYTHING",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        keys = stock.lay(self, SENDER, self.movers)
        owner, absent = self.pass_over(keys)
        grants = together(lambda key: steps.claim(owner, key, 10), keys)
        saves = [owner.save(held(grant)) for grant in grants if grant.ok]
        self.record.note(f"the sender saves {sum(s.ok for s in saves)}; {stock.outcomes(grants)}")

        self.bring_back(absent, owner, [held(save) for save in saves if save.ok])
        self.await_handover("after the receiver's return")
        rival = steps.opened(self, HEIR)
        for grant in (grant for grant in grants if grant.ok):
            self.expect(
                "HELD_IS_REFUSED", not (claim := rival.activate(grant.key)).ok, grant, claim
            )
        for session in (owner, rival):
            session.close()
        self.service.full_service(now())

    def pass_over(self, keys: list[str]) -> tuple[MailSession, Host]:
        """Gives a session at the rebuilt sender, and the host that the heir lacks."""
        lab = self.lab
        *lost, survivor = lab.of(SENDER)
        self.dice("order").shuffle(keys)
        stock.lay(self, RECEIVER, stock.names("native", NATIVES, ["escrow"]))
        time.sleep(3)
        steps.require(self, survivor, "repair", "pause")
        lab.kill([survivor])
        time.sleep(4)
        self.move_into_the_dark(keys)

        # It is back for the retirement, so that `--unchanged` is true.
        lab.start(survivor)
        time.sleep(3)
        self.retire_the_receiver()
        time.sleep(1)
        lab.kill(lost)
        lab.command("cut", STANDBY, HEIR)
        self.rebuild(survivor, lost)
        owner = steps.opened(self, SENDER)
        # Only now, or the rebuild would choose another heir.
        absent = lab.of(HEIR)[-1]
        lab.kill([absent])
        time.sleep(2)
        lab.command("heal")
        return owner, absent

    def move_into_the_dark(self, keys: list[str]) -> None:
        """Answers still reach the receiver for a while, but nothing leaves it."""
        hosts = self.lab.of(RECEIVER)
        rest = [host for host in self.lab.hosts if host not in hosts]
        player = steps.opened(self, RECEIVER)
        player.attempts = 1

        def act(turn: int) -> Call | None:
            time.sleep(turn * SPACING)
            if turn == len(keys) - 1:
                together(lambda host: self.lab.cut_at(host, (hosts, rest)), hosts)
            return self.fetch(player, keys[turn])

        claims = [claim for claim in together(act, range(len(keys))) if claim]
        player.go_silent()
        self.lab.kill(hosts)
        self.record.note(f"the receiver goes dark; {stock.outcomes(claims)}")
        self.expect("ARRIVALS_ARE_UNCOPIED", not all(claim.ok for claim in claims))

    def retire_the_receiver(self) -> None:
        self.change(partial(self.operators.retire, HEIR, RECEIVER, HEIR))

    def fetch(self, player: Session, key: str) -> Call:
        return player.activate(key)

    def rebuild(self, survivor: Host, lost: list[Host]) -> None:
        steps.recover(self, survivor, lost, "--rebuild", "--switched-off", "--unchanged")
        self.lab.refusal(survivor, "repair", "resume")
        steps.replace(self, lost)

    def bring_back(self, absent: Host, owner: Session, holdings: list[Holding]) -> None:
        together(self.lab.start, self.lab.of(RECEIVER))
        self.lab.command("cut", STANDBY, HEIR)
        self.lab.start(absent)
        self.record.note("the receiver is back, and the heir can save")
        time.sleep(10)
        self.lab.command("heal")


class ReturningPastAnAbandonment(ReturningHolder):
    """Before the receiver returns, one of its standbys is abandoned, and the game deletes some."""

    movers: ClassVar = stock.names("mover", 12, ["escrow"]) + ["escrow"] * 20

    def bring_back(self, absent: Host, owner: Session, holdings: list[Holding]) -> None:
        self.lab.switch_off(self.lab.of(STANDBY))
        self.lab.start(absent)
        self.change(partial(self.operators.retire, SENDER, STANDBY, HEIR))
        time.sleep(18)  # It is outwaited.
        self.change(partial(self.operators.abandon, SENDER, STANDBY))
        self.meanwhile(owner, holdings)
        together(self.lab.start, self.lab.of(RECEIVER))

    def meanwhile(self, owner: Session, holdings: list[Holding]) -> None:
        """Long enough for a minted id's tombstone to be forgotten."""
        time.sleep(10)
        for holding in holdings:
            if "/~" in holding.key:
                owner.do("delete", holding)
        time.sleep(45)


class TiedCandidates(ReturningHolder):
    """The sender's records lose their standby too. It is retired, and both return at once."""

    movers: ClassVar = [
        key
        for story in ("deleted", "written", "mailed")
        for key in stock.names(story, 10, ["escrow"])
    ]
    promises: ClassVar = {
        "Of two records that no standby has, the one with acknowledged changes is kept": [
            "ARRIVALS_ARE_UNCOPIED",
            "CANDIDATES_ARE_JUDGED",
            "GRANT_SEES_EVERYTHING",
            "POST_IS_KEPT",
            "FULL_SERVICE",
        ]
    }

    def play(self) -> None:
        lab = self.lab
        keys = stock.lay(self, SENDER, self.movers)
        stock.lay(self, SENDER, [key for key in keys if "deleted" in key], "delete")
        owner, absent = self.pass_over(keys)

        def change(key: str) -> Call:
            if "mailed" in key:
                letter, end = Letter(states.fresh(), key), now() + 10
                issued = int(time.time() * 1000)
                while not (post := owner.post(letter, issued)).ok and now() < end:
                    time.sleep(0.2)
                return post
            grant = steps.claim(owner, key, 10, create=True)
            return owner.save(held(grant), release=True) if grant.ok else grant

        changes = together(change, keys)
        self.record.note(f"at the sender: {stock.outcomes(changes)}")
        owner.close()
        lab.switch_off(lab.of(STANDBY))
        self.change(partial(self.operators.retire, SENDER, STANDBY, HEIR))
        time.sleep(18)
        self.change(partial(self.operators.abandon, SENDER, STANDBY))
        self.change(partial(self.operators.retire, HEIR, SENDER, HEIR, force=True))
        lab.kill(lab.of(SENDER))
        if lab.release != lab.newest:
            lab.kill(lab.of(HEIR))
            lab.release = lab.newest
            together(lab.start, [host for host in lab.of(HEIR) if host is not absent])
        lab.start(absent)
        time.sleep(20)
        together(lab.start, lab.of(SENDER) + lab.of(RECEIVER) + lab.of(FIRST_HEIR))
        self.await_handover("after both return")
        judged = lab.count("handover_unconfirmed_in_doubt")
        self.record.note(f"{judged} unconfirmed records were judged")
        self.expect("CANDIDATES_ARE_JUDGED", judged)
        reader = steps.opened(self, HEIR)
        for post in (each for each in changes if each.op == "post" and each.ok):
            grant = steps.claim(reader, post.key, 10)
            inbox = reader.do("inbox", held(grant))
            self.expect("POST_IS_KEPT", len(inbox.inbox) == 1, post, grant, inbox)
        reader.close()
        self.service.full_service(now())

    def fetch(self, player: Session, key: str) -> Call:
        return player.prefetch(key) if "mailed" in key else player.activate(key, create=True)


def _with_a_first_heir() -> Json:
    group_of_five = group.plain(dict.fromkeys((SENDER, RECEIVER, HEIR, STANDBY, FIRST_HEIR), 3))
    holders = (SENDER, RECEIVER, FIRST_HEIR)
    group_of_five["classes"]["escrow"]["standbys"] = {each: [HEIR, STANDBY] for each in holders}
    return group_of_five | {key: ReturningHolder.topology[key] for key in ("shards", "settings")}


class InheritedArrivals(TiedCandidates):
    """A first heir inherits the arrivals, which raises their generation, and goes dark as well."""

    topology = _with_a_first_heir()
    movers: ClassVar = [
        key for story in ("written", "mailed") for key in stock.names(story, 20, ["escrow"])
    ]

    def move_into_the_dark(self, keys: list[str]) -> None:
        """The standbys hear that the objects are asked for, but not that they have come."""
        player, senders = steps.opened(self, RECEIVER), self.lab.of(SENDER)
        for host in senders:
            host.signal(signal.SIGSTOP)
        together(player.prefetch, keys)
        time.sleep(0.7)
        self._cut_from_its_standbys(RECEIVER)
        for host in senders:
            host.signal(signal.SIGCONT)
        time.sleep(2)
        player.go_silent()

    def retire_the_receiver(self) -> None:
        lab = self.lab
        self._cut_from_its_standbys(FIRST_HEIR)
        self.change(partial(self.operators.retire, SENDER, RECEIVER, FIRST_HEIR))
        time.sleep(14)
        inherited = lab.count("handover_inherited")
        self.expect("ARRIVALS_ARE_UNCOPIED", inherited > NATIVES, inherited)
        lab.kill(lab.of(RECEIVER) + lab.of(FIRST_HEIR))
        self.change(partial(self.operators.retire, HEIR, FIRST_HEIR, HEIR, force=True))

    def _cut_from_its_standbys(self, cluster: str) -> None:
        hosts, standbys = self.lab.of(cluster), self.lab.of(HEIR) + self.lab.of(STANDBY)
        together(lambda host: self.lab.cut_at(host, (hosts, standbys), (standbys, hosts)), hosts)
