from blackbox.record import Call, Glance, Record, Tenancy

from .records import JudgeTest, call, grant, write

GRANT = grant(0, "a", 1)


def glance(at: float, owned: bool, losses: str = "") -> Glance:
    return Glance("a", GRANT.key, 1, at, at + 0.1, owned, losses)


def seen(calls: list[Call], *glances: Glance, kept: str = "") -> Record:
    tenancies = [Tenancy((kept,), 1, 9)]
    return Record(calls=[GRANT, *calls], glances=list(glances), tenancies=tenancies)


class JavaClientTest(JudgeTest):
    def test_an_owner_believes_after_the_next_grant(self) -> None:
        self.breaks(seen([grant(2, "b", 2)], glance(3, True)), "IS_OWNED_ENDS_FIRST")
        self.passes(seen([grant(2, "b", 2)], glance(1, True), glance(3, False, "TAKEN")))

    def test_an_answer_that_is_read_late_proves_nothing(self) -> None:
        self.passes(seen([grant(2, "b", 2)], Glance("a", GRANT.key, 1, 1, 20, True)))

    def test_ownership_returns_or_outlasts_its_end(self) -> None:
        for record in (
            seen([], glance(1, False), glance(3, True)),
            seen([], glance(1, True, "TAKEN"), glance(3, True, "TAKEN")),
            seen([call("release", 1, "a", 1)], glance(3, True)),
            seen([call("delete", 1, "a", 1, outcome="UNAVAILABLE")], glance(3, True)),
            seen([write(1, "a", 1, 1, "x", outcome="UNKNOWN", releases=True)], glance(3, True)),
        ):
            self.breaks(record, "IS_OWNED_ENDS_FOR_GOOD")
        for outcome in ("RULES_UNMET", "UNKNOWN"):
            self.passes(seen([write(1, "a", 1, 1, "x", outcome=outcome)], glance(3, True)))

    def test_a_loss_is_told_twice(self) -> None:
        self.breaks(seen([], glance(1, False, "TAKEN,SESSION_ENDED")), "LOSS_IS_TOLD_ONCE")

    def test_a_call_throws_something_else(self) -> None:
        thrown = call("read", 2, "a", 1, outcome="EXCEPTION")
        self.breaks(seen([thrown], glance(1, True)), "ONLY_TENURE_EXCEPTIONS")

    def test_a_keeper_loses_an_object_or_a_write(self) -> None:
        unknown = write(2, "a", 1, 1, "x", outcome="UNKNOWN")
        self.breaks(seen([unknown], kept=GRANT.key), "OWNERS_KEEP_THEIR_OBJECTS")
        self.breaks(seen([], glance(2, False), kept=GRANT.key), "OWNERS_KEEP_THEIR_OBJECTS")
        self.passes(seen([], glance(2, True), glance(10, False), kept=GRANT.key))
        self.passes(seen([unknown], glance(3, False), kept="inventory/other"))

    def test_a_keeper_is_refused(self) -> None:
        shed = write(2, "a", 1, 1, "x", outcome="OVERLOADED")
        self.breaks(seen([shed], kept=GRANT.key), "OWNERS_KEEP_THEIR_OBJECTS")
