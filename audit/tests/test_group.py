from dataclasses import replace

from blackbox.judge import verdict
from blackbox.record import (
    Call,
    Change,
    Configuration,
    Copy,
    Demand,
    Record,
    Search,
    Sighting,
    Steady,
    Tampering,
)

from .records import JudgeTest, grant, renew, write


def version(number: int, clusters: str = "ab") -> Configuration:
    return Configuration(number, tuple(clusters), f"change {number}", number)


def seen(host: str, at: float, number: int, active: bool = True) -> Sighting:
    return Sighting(host, at, at + 0.1, active, version(number))


class ConfigurationTest(JudgeTest):
    def test_a_host_reverts(self) -> None:
        record = Record(sightings=[seen("h1", 0, 2), seen("h1", 5, 1, active=False)])
        self.breaks(record, "NO_HOST_REVERTS")
        self.breaks(replace(record, tamperings=[Tampering("h1", 1, 2)]), "NO_HOST_REVERTS")

    def test_a_change_passes_an_active_host(self) -> None:
        behind = Record(sightings=[seen("h1", 0, 3), seen("h2", 1, 1)])
        self.breaks(behind, "NO_CHANGE_PAST_AN_ACTIVE_HOST")
        self.passes(Record(sightings=[seen("h1", 0, 3), seen("h2", 1, 1, active=False)]))

    def test_a_version_forks(self) -> None:
        self.breaks(Record(history=[version(1), version(1, "a")]), "CONFIGURATION_NEVER_FORKS")

    def test_a_change_adds_and_removes(self) -> None:
        self.breaks(Record(history=[version(1), version(2, "ac")]), "ONLY_ADDS_OR_REMOVES")

    def test_a_timestamp_falls(self) -> None:
        history = [version(1), replace(version(2), timestamp=0)]
        self.breaks(Record(history=history), "TIMESTAMPS_RISE")

    def test_a_refused_change_is_made_or_an_accepted_one_is_not(self) -> None:
        for change in (Change("add", "change 2", 1, "CONFLICT"), Change("add", "other", 1, "OK")):
            record = Record(history=[version(2)], changes=[change])
            self.breaks(record, "OPERATOR_IS_TOLD_THE_TRUTH")

    def test_classes_are_called_unchanged_though_a_version_was_made(self) -> None:
        idle = Change("classes", "other", 2, "UNCHANGED", 2)
        self.passes(Record(history=[version(2)], changes=[idle]))
        for lie in (replace(idle, comment="change 2"), replace(idle, after=1)):
            self.breaks(Record(history=[version(2)], changes=[lie]), "OPERATOR_IS_TOLD_THE_TRUTH")


def found(standbys: int, **racks: str) -> Record:
    copies = tuple(
        Copy(cluster, rack, f"h{n}") for cluster in racks for n, rack in enumerate(racks[cluster])
    )
    return Record(searches=[Search(write(0, "a", 1, 1, "x"), 1, "use", standbys, copies)])


class PlacementTest(JudgeTest):
    def test_three_copies_in_two_racks(self) -> None:
        self.breaks(found(0, use="112"), "ON_THREE_RACKS")
        self.passes(found(0, use="123"))

    def test_no_standby_has_it_placed(self) -> None:
        self.breaks(found(1, use="123", deu="12", jpn="3"), "ON_A_STANDBY")
        self.passes(found(1, use="123", deu="123"))


def resident(during: str, slow: float = 0.001, **last: str) -> Record:
    """Saves once a second: calm until 10, and then as the arguments say."""
    calls: list[Call] = [renew(at, "r#1") for at in range(20)]
    calls.append(grant(0.2, "r#1", 1, key="inventory/r"))
    for at in range(1, 20):
        wait = slow if at >= 10 else 0.001
        calls.append(write(at, "r#1", 1, at, f"s{at}", key="inventory/r", end=at + wait))
    calls[-1] = replace(calls[-1], outcome=last.get("outcome", "OK"))
    return Record(calls=calls, steady=[Steady("calm", "r", 1, 10), Steady(during, "r", 10, 20)])


def without(record: Record, op: str, since: float) -> Record:
    return replace(record, calls=[c for c in record.calls if c.op != op or c.start < since])


class LocalityTest(JudgeTest):
    def test_undisturbed_work_passes(self) -> None:
        self.passes(resident("outage"))

    def test_an_owner_is_evicted(self) -> None:
        self.breaks(resident("changes", outcome="STALE_EPOCH"), "NO_EVICTION")
        self.breaks(resident("restarts", outcome="SESSION_EXPIRED"), "RESTART_EVICTS_NOBODY")

    def test_a_lease_lapses(self) -> None:
        self.breaks(without(resident("restarts"), "renew", 8), "RESTART_EVICTS_NOBODY")

    def test_work_stalls(self) -> None:
        self.breaks(without(resident("changes"), "write", 13), "WORK_GOES_ON")

    def test_a_fault_elsewhere_slows_or_fails_local_work(self) -> None:
        self.breaks(resident("outage", slow=0.1), "AT_FULL_SPEED")
        self.breaks(resident("outage", outcome="UNAVAILABLE"), "LOCAL_WORK_NEVER_FAILS")


class VerdictTest(JudgeTest):
    def test_an_unmet_demand_breaks_its_rule(self) -> None:
        self.breaks(Record(demands=[Demand("FULL_SERVICE", "p", "UNAVAILABLE")]), "FULL_SERVICE")

    def test_an_empty_record_is_no_pass(self) -> None:
        lines, kept = verdict.report(Record())
        self.assertFalse(kept)
        self.assertEqual(len(verdict.PROMISES), sum("UNTRIED" in line for line in lines))
