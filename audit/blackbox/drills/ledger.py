"""Transfers, looks and an archiver amid faults. Then a backup and a moment of them are restored."""

import threading
import time
from functools import partial
from pathlib import Path
from typing import ClassVar

from .. import bucket, group, steps, stock
from ..archiver import Archive
from ..clerk import Clerk
from ..crew import Crew, together
from ..faults import NetworkFaults, Restarts
from ..judge import transfers
from ..record import Call, Closing, Record, Restoration, now
from ..service import RECOVERY
from ..session import held
from ..stage import Stage

CLUSTERS = ["use", "usc", "can"]
KINDS = ("inventory", "escrow")
KEYS = stock.names("account", 24)
CLERKS = 3  # In each cluster.
MOMENT_SLACK = 0.1  # Seconds by which a moment's cut may miss its time, on one machine's clock.
DELIVERY = 30  # Seconds in which the letters that were under way at a cut must arrive.


class Ledger(Stage):
    topology = group.plain(dict.fromkeys(CLUSTERS, 3))
    del topology["classes"]["mail"]
    topology["classes"]["inventory"].update(history=True)
    topology["classes"]["escrow"].update(history=True)
    promises: ClassVar = {
        "An atomic write is whole, and a letter or post arrives once": [
            "ALL_OR_NONE",
            "LETTER_WAS_SENT",
            "LETTER_IS_IN_ONE_PLACE",
            "CONSUMED_LETTER_IS_GONE",
            "RETURNS_ONLY_FOR_CAUSE",
            "POST_IS_TAKEN_ONCE",
            "EACH_LETTER_ONCE",
        ],
        "A look shows the last save": ["LOOK_SEES_EVERYTHING", "LOOK_SHOWS_ONLY_SAVES"],
        "The feed has every save, in order": [
            "EVERY_SAVE_IS_FED",
            "ONLY_SAVES_ARE_FED",
            "FED_IN_ORDER",
        ],
        "A backup or moment splits no transfer": [
            "MOMENT_IS_BUILT",
            "BACKUP_IS_ONE_CUT",
            "RESTORED_ALL_OR_NONE",
            "RESTORED_LETTER_ONCE",
        ],
    }

    def play(self) -> None:
        self.keep(Archive(self.lab))

    def keep(self, archive: Archive) -> None:
        host = self.lab.hosts[-1]
        backup, built = map(self.lab.folder.with_name, ("backup", "moment"))
        clerks = [
            Clerk(self.lab, self.record, cluster, self.dice(f"{cluster} {n}"), KEYS)
            for cluster in CLUSTERS
            for n in range(CLERKS)
        ]
        with archive.filling():
            stock.lay(self, "use", KEYS)
            with Crew() as crew:
                for clerk in clerks:
                    crew.repeat(clerk.step, 0.05)
                    crew.repeat(clerk.own_nothing, 0.2)
                time.sleep(5)
                start = now()
                steps.require(self, host, "backup", str(backup))
                end = now()
                self._do_harm()
            together(lambda clerk: clerk.session.close(), clerks)
            self.service.demand("FULL_SERVICE", "letters arrive", self._unarrived, now() + RECOVERY)
            time.sleep(5)  # The archiver stores every second.
            self.record.feeds.extend(map(archive.feed, KINDS))
        refusal = archive.build(end, built)
        self.expect("MOMENT_IS_BUILT", not refusal, refusal)
        self._restore(archive, built, end - MOMENT_SLACK, end + MOMENT_SLACK)
        self._restore(archive, backup, start, end)

    def _do_harm(self) -> None:
        with Crew() as faults:
            for kind in (Restarts, NetworkFaults):
                lane = kind(self.lab, self.record, self.dice(kind.__name__), faults.stopping)
                faults.repeat(lane.step, 0)
            time.sleep(self.seconds / 2)
        self.change(partial(self.operators.retire, "can", "use"))
        time.sleep(10)

    def _unarrived(self) -> str:
        self._sweep(self.record)
        return " ".join(body for body, copies in transfers.count(self.record).items() if not copies)

    def _restore(self, archive: Archive, folder: Path, start: float, end: float) -> None:
        """A restore breaks the order of the record, so the calls after it have their own."""
        words = ("restore", str(folder), "--overwrite", "--archive", archive.place)
        steps.require(self, self.lab.hosts[-1], *words)
        time.sleep(DELIVERY)
        self._sweep(after := Record())

        def done(op: str) -> tuple[Call, ...]:
            return tuple({c.key: c for c in after.calls if c.op == op and c.ok}.values())

        restoration = Restoration(start, end, done("activate"), inboxes=done("inbox"))
        self.record.restorations.append(restoration)

    def _sweep(self, record: Record) -> None:
        """Reads every object's state and inbox."""
        session, deadline = steps.opened(self, "can", record=record), now() + RECOVERY

        def read(key: str) -> str:
            grant = session.activate(key, replaceOwn=True)
            call = session.do("inbox", held(grant)) if grant.ok else grant
            return "" if call.ok else str(call)

        together(lambda k: self.service.demand("FULL_SERVICE", k, partial(read, k), deadline), KEYS)
        session.close()


class LedgerOfRecovery(Ledger):
    """The faults are an operator's: a drain, a gathering, and a rebuild during a handover."""

    topology = Ledger.topology | {"clusters": Ledger.topology["clusters"] | {"can": {"hosts": 4}}}

    def _do_harm(self) -> None:
        drained, *_, host = self.lab.of("can")
        steps.require(self, host, "drain", drained.name, "--wait")
        steps.require(self, self.lab.of("use")[0], "cluster", "recover", "--gather")
        time.sleep(10)
        survivor, *lost = self.lab.of(self.dice("ruin").choice(("use", "usc")))
        self.change(partial(self.operators.retire, "can", "use", "usc"))
        time.sleep(1)
        self.lab.kill(lost)
        steps.recover(self, survivor, lost, "--rebuild", "--switched-off", "--unchanged")
        steps.replace(self, lost)
        self.await_handover("after the rebuild")


class LedgerOfClosings(Ledger):
    """Amid the faults, each class is closed and reopened twice."""

    promises: ClassVar = Ledger.promises | {"A closed class grants nothing": ["CLOSED_IS_REFUSED"]}

    def _do_harm(self) -> None:
        with Crew() as faults:
            lane = Restarts(self.lab, self.record, self.dice("restarts"), faults.stopping)
            faults.repeat(lane.step, 0)
            for kind in KINDS * 2:
                start = now()
                self._obey("close", kind)
                claims = stock.touch(self, self.dice(f"{start}").choice(CLUSTERS), [kind, *KEYS])
                for claim in (claim for claim in claims if claim.key.startswith(kind)):
                    self.expect("CLOSED_IS_REFUSED", not claim.ok, claim)
                self._obey("reopen", kind)
                self.record.closings.append(Closing(kind, start, now()))
                time.sleep(4)

    def _obey(self, *words: str) -> None:
        def attempt() -> str:
            host = self.lab.any_of("usc") or self.lab.hosts[0]
            return self.lab.refusal(host, "class", *words)

        self.service.demand("CHANGE_ACCEPTED", " ".join(words), attempt, now() + 2 * RECOVERY)
        self.record.note(" ".join(words))


class LedgerOnS3(Ledger):
    """The archive is in a store that refuses, delays and forgets to answer. Its archiver hangs."""

    own_network = True
    promises: ClassVar = Ledger.promises | {
        "An erasure reaches the store": ["ERASURE_PROCEEDS", "ERASED_STAYS_ERASED"]
    }

    def play(self) -> None:
        self._bucket = bucket.Bucket(self.lab, self.dice("store"))
        self._archive = Archive(self.lab, bucket.PLACE)
        with self._bucket.serving():
            self.keep(self._archive)
            with self._archive.filling():
                self._erase(self.lab.folder.with_name("backup"))
        self.record.note(f"the store dealt {dict(self._bucket.dealt)}")

    def _do_harm(self) -> None:
        with self._archive.rivalled(self.dice("archivers")):
            time.sleep(8)  # One that cannot read the store as it starts exits.
            self._bucket.share = 0.15
            super()._do_harm()
        self._bucket.share = 0
        time.sleep(40)  # An archiver that stands by takes over within 30 s.

    def _erase(self, backup: Path) -> None:
        host, erased = self.lab.hosts[-1], KEYS[::8]
        place = ("--archive", self._archive.place)
        self._bucket.share = 0.05
        # It makes hundreds of requests in a row, so faults without end would take very long.
        threading.Timer(40, setattr, [self._bucket, "share", 0]).start()
        attempt = partial(self.lab.refusal, host, "history", "erase", *erased, *place)
        self.service.demand("ERASURE_PROCEEDS", "history erase", attempt, now() + 4 * RECOVERY)
        self._bucket.share = 0
        time.sleep(bucket.LATE)
        for feed in map(self._archive.feed, KINDS):
            left = [fed for fed in feed.changes if fed.line.key in erased and fed.line.state]
            self.expect("ERASED_STAYS_ERASED", not left, *left[:3])
        restore = ("restore", str(backup), "--overwrite", *place)
        # The backup may have caught a letter in the outbox of one that is now erased.
        if refusal := self.lab.refusal(host, *restore):
            self.record.note(refusal)
            self.expect("ERASURE_PROCEEDS", "would lack letters" in refusal, refusal)
            steps.require(self, host, *restore, "--force")
        for look in together(steps.opened(self, "can", record=Record()).look, erased):
            self.expect("ERASED_STAYS_ERASED", look.outcome == "NOT_FOUND", look)
