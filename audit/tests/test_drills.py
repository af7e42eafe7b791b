from dataclasses import replace

from blackbox.judge import verdict
from blackbox.main import PARTS
from blackbox.record import Abandonment, Call, Demand, Record, SlowDisk

from .records import JudgeTest, grant, write
from .test_group import resident, without

SAVED = [grant(0, "a", 1, host="jpn/h1"), write(1, "a", 1, 1, "x")]


def abandoned(*later: Call, cluster: str = "jpn", key: str = "inventory/p") -> Record:
    calls = [replace(call, key=key) for call in (*SAVED, *later)]
    return Record(calls=calls, abandonments=[Abandonment(cluster, 5, 6)])


class LossTest(JudgeTest):
    LOST = grant(7, "b", 0, outcome="LOST", status=410)
    AFRESH = grant(8, "b", 2, accept_loss=True)

    def test_a_loss_that_is_said_and_accepted_passes(self) -> None:
        self.passes(abandoned(self.LOST, self.AFRESH))

    def test_lost_is_said_of_what_was_not_given_up(self) -> None:
        moved = grant(2, "c", 2, 1, "x", host="use/h1")
        for record in (
            Record(calls=[*SAVED, self.LOST]),
            abandoned(self.LOST, cluster="deu"),
            abandoned(self.LOST, key="escrow/p"),
            abandoned(moved, self.LOST),
            abandoned(replace(self.LOST, start=3, end=4)),
            abandoned(self.AFRESH, replace(self.LOST, start=9, end=10)),
        ):
            self.breaks(record, "LOST_ONLY_IF_ABANDONED")

    def test_a_lost_object_restarts_unasked_or_with_its_old_state(self) -> None:
        self.breaks(abandoned(grant(8, "b", 2)), "RESTARTS_ONLY_BY_CONSENT")
        old = replace(self.AFRESH, version=1, state="x")
        self.breaks(abandoned(old), "RESTARTS_ONLY_BY_CONSENT")

    def test_consent_empties_what_was_not_lost(self) -> None:
        for record in (
            abandoned(self.AFRESH, cluster="deu"),
            abandoned(self.AFRESH, key="escrow/p"),
        ):
            self.breaks(record, "NEVER_EMPTY_OR_OLDER", "GRANT_SEES_EVERYTHING")

    def test_an_abandoned_cluster_saves(self) -> None:
        self.breaks(abandoned(write(7, "a", 1, 2, "y")), "ABANDONED_SERVES_NOTHING")
        self.passes(abandoned(write(4, "a", 1, 2, "y")))


class SyncTest(JudgeTest):
    def test_a_write_is_answered_before_a_slow_disk_can_have_synced(self) -> None:
        self.breaks(Record(calls=SAVED, slow_disks=[SlowDisk("h1", 0, 9, 0.6)]), "SYNCED_FIRST")
        self.passes(Record(calls=SAVED, slow_disks=[SlowDisk("h1", 0, 9, 0.4)]))

    def test_a_repeat_counts_from_the_first_attempt(self) -> None:
        first = write(0.6, "a", 1, 1, "x", outcome="UNKNOWN")
        self.passes(Record(calls=[*SAVED, first], slow_disks=[SlowDisk("h1", 0, 9, 0.6)]))


class ShortageTest(JudgeTest):
    def test_a_starved_owner_may_stall_but_not_lose_its_objects(self) -> None:
        self.passes(without(resident("starved"), "write", 13))
        self.breaks(resident("starved", outcome="STALE_EPOCH"), "STARVING_EVICTS_NOBODY")
        self.breaks(without(resident("starved"), "renew", 8), "STARVING_EVICTS_NOBODY")


class PartsTest(JudgeTest):
    def test_each_rule_of_a_part_fails_it_when_untried_or_unmet(self) -> None:
        for part in PARTS.values():
            met = [Demand(rule, "") for rules in part.promises.values() for rule in rules]
            self.assertTrue(verdict.report(Record(demands=met), part.promises)[1])
            for demand in met:
                others = [other for other in met if other != demand]
                for demands in (others, [*others, replace(demand, failure="no")]):
                    self.assertFalse(verdict.report(Record(demands=demands), part.promises)[1])

    def test_a_rule_that_a_part_does_not_name_fails_it_too(self) -> None:
        lines, kept = verdict.report(Record(calls=[grant(0, "a", 1), grant(0, "b", 1)]), {})
        self.assertFalse(kept)
        self.assertIn("ONE_OWNER_PER_EPOCH", "\n".join(lines))
