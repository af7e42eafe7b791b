from dataclasses import replace

from blackbox.record import Abandonment, Export, Line, Record

from .records import JudgeTest, call, grant, write

GRANT = grant(0, "a", 1)
LEAVING = write(1, "a", 1, 1, "x", releases=True)


class WriteAndReleaseTest(JudgeTest):
    def test_it_writes_but_does_not_release(self) -> None:
        unknown, read = replace(LEAVING, outcome="UNKNOWN"), call("read", 2, "a", 1)
        self.passes([GRANT, unknown, read])
        self.breaks([GRANT, unknown, replace(read, version=1, state="x")], "BOTH_OR_NEITHER")
        self.breaks([GRANT, LEAVING, write(2, "a", 1, 2, "y")], "STALE_EPOCH_REJECTED")

    def test_it_releases_but_does_not_write(self) -> None:
        calls = [GRANT, LEAVING, grant(2, "b", 2)]
        self.breaks(calls, "GRANT_SEES_EVERYTHING", "NEVER_EMPTY_OR_OLDER")

    def test_its_repeat_succeeds_only_until_the_next_grant(self) -> None:
        calls = [GRANT, LEAVING, replace(LEAVING, start=4, end=5)]
        self.passes(calls)
        self.breaks([*calls, grant(2, "b", 2, 1, "x")], "STALE_EPOCH_REJECTED")


class ActivationTest(JudgeTest):
    def test_a_mint_forgets_its_first_state(self) -> None:
        self.passes([grant(0, "a", 1, 1, "x", first_state="x")])
        self.breaks([grant(0, "a", 1, first_state="x")], "MINTED_WITH_ITS_STATE")

    def test_a_prefetch_creates(self) -> None:
        prefetch = call("prefetch", 0, "a", 0, create=True)
        self.passes([prefetch, grant(1, "a", 1, create=True, created=True)])
        self.breaks([prefetch, grant(1, "a", 1, create=True)], "PREFETCH_CREATES_NOTHING")
        self.breaks([prefetch, grant(1, "a", 1, created=True)], "PREFETCH_CREATES_NOTHING")

    def test_a_late_copy_is_given_its_ended_grant(self) -> None:
        calls = [GRANT, call("release", 1, "a", 1), grant(2, "a", 1)]
        self.breaks(calls, "ENDED_GRANT_STAYS_ENDED")


class GivingUpTest(JudgeTest):
    def test_an_object_of_another_shard_is_lost(self) -> None:
        calls = [replace(GRANT, host="use/h1"), call("activate", 5, "b", 0, outcome="LOST")]
        self.passes(Record(calls, abandonments=[Abandonment("use", 2, 3, (GRANT.key,))]))
        others = Abandonment("use", 2, 3, ("inventory/other",))
        self.breaks(Record(calls, abandonments=[others]), "LOST_ONLY_IF_ABANDONED")


class ExportTest(JudgeTest):
    def test_a_first_state_appears_only_if_its_mint_may_have_happened(self) -> None:
        mint = grant(0, "a", 0, key="escrow", request=7, first_state="x", outcome="UNKNOWN")

        def exported(line: Line, outcome: str = "UNKNOWN") -> Record:
            calls = [replace(mint, outcome=outcome)]
            return Record(calls, exports=[Export("escrow", 2, 3, (line,))])

        line = Line("escrow/~g-1-7", 1, "x")
        self.passes(exported(line))
        self.breaks(exported(line, "UNAVAILABLE"), "EXPORT_IS_GENUINE_AND_NEW")
        for other in (replace(line, state="y"), replace(line, key="escrow/~g-1-8")):
            self.breaks(exported(other), "EXPORT_IS_GENUINE_AND_NEW")
