from dataclasses import replace

from blackbox import states

from .records import JudgeTest, call, grant, renew, write

SAVED = [grant(0, "a", 1), write(1, "a", 1, 1, "x")]


class OneOwnerTest(JudgeTest):
    def test_an_orderly_succession_passes(self) -> None:
        stale = write(4, "a", 1, 2, "y", outcome="STALE_EPOCH")
        self.passes([*SAVED, call("release", 2, "a", 1), grant(3, "b", 2, 1, "x"), stale])

    def test_two_sessions_share_an_epoch(self) -> None:
        self.breaks([grant(0, "a", 1), grant(0, "b", 1)], "ONE_OWNER_PER_EPOCH")

    def test_a_later_grant_has_a_smaller_epoch(self) -> None:
        self.breaks([grant(0, "a", 2), grant(1, "b", 1)], "EPOCHS_RISE")

    def test_a_write_is_accepted_after_the_next_grant(self) -> None:
        late = [*SAVED, grant(2, "b", 2, 1, "x"), write(3, "a", 1, 1, "x")]
        self.breaks(late, "STALE_EPOCH_REJECTED")

    def test_a_write_is_accepted_after_its_release(self) -> None:
        late = [*SAVED, call("release", 2, "a", 1), write(3, "a", 1, 2, "y")]
        self.breaks(late, "STALE_EPOCH_REJECTED")

    def test_a_stale_delete_is_accepted_only_as_a_repeat(self) -> None:
        late = call("delete", 4, "a", 1)
        self.breaks([*SAVED, call("release", 2, "a", 1), late], "STALE_EPOCH_REJECTED")
        self.breaks([grant(0, "a", 1), grant(3, "b", 2), late], "STALE_EPOCH_REJECTED")
        self.passes([*SAVED, call("delete", 2, "a", 1), grant(3, "b", 2), late])

    def test_a_version_has_two_states(self) -> None:
        self.breaks([*SAVED, write(2, "a", 1, 1, "y")], "ONE_STATE_PER_VERSION")

    def test_a_version_is_skipped(self) -> None:
        self.breaks([*SAVED, write(2, "a", 1, 3, "y")], "ONE_STATE_PER_VERSION")

    def test_a_grant_must_outwait_the_lease(self) -> None:
        first = [renew(0, "a"), grant(1, "a", 1), renew(5, "a")]
        self.breaks([*first, grant(14, "b", 2)], "OWNERS_NEVER_OVERLAP")
        self.passes([*first, grant(15, "b", 2)])

    def test_an_overtaken_renewal_does_not_shorten_the_lease(self) -> None:
        first = [renew(0, "a"), grant(1, "a", 1), renew(2, "a", end=6), renew(5, "a")]
        self.breaks([*first, grant(14, "b", 2)], "OWNERS_NEVER_OVERLAP")

    def test_an_owner_stops_when_revoked_or_out_of_standing(self) -> None:
        revoked = renew(5, "a", revoked=(("inventory/p", 1),))
        self.passes([renew(0, "a"), grant(1, "a", 1), revoked, grant(6, "b", 2)])
        standing = [renew(0, "a", standing=3), grant(1, "a", 1, needs_standing=True)]
        self.passes([*standing, grant(4, "b", 2)])


class StateTest(JudgeTest):
    def test_an_object_comes_back_empty(self) -> None:
        self.breaks([*SAVED, grant(2, "b", 2)], "NEVER_EMPTY_OR_OLDER", "GRANT_SEES_EVERYTHING")

    def test_an_unknown_write_may_or_may_not_appear(self) -> None:
        unknown = [*SAVED, write(2, "a", 1, 2, "y", outcome="UNKNOWN")]
        self.passes([*unknown, grant(3, "b", 2, 1, "x")])
        self.passes([*unknown, grant(3, "b", 2, 2, "y")])

    def test_an_unknown_write_appears_after_a_grant_settled_it(self) -> None:
        unknown = [*SAVED, write(2, "a", 1, 2, "y", outcome="UNKNOWN"), grant(3, "b", 2, 1, "x")]
        self.breaks([*unknown, grant(4, "c", 3, 2, "y")], "GRANT_SEES_EVERYTHING")

    def test_a_refused_write_appears(self) -> None:
        refused = [*SAVED, write(2, "a", 1, 2, "y", outcome="UNAVAILABLE")]
        self.breaks([*refused, grant(3, "b", 2, 2, "y")], "GRANT_SEES_EVERYTHING")
        self.breaks([*refused, call("read", 3, "a", 1, version=2, state="y")], "ONLY_WRITES_APPEAR")

    def test_a_read_misses_a_write(self) -> None:
        self.breaks([*SAVED, call("read", 2, "a", 1)], "READ_SEES_EVERYTHING")

    def test_not_found_needs_a_delete(self) -> None:
        missing = grant(3, "b", 0, outcome="NOT_FOUND")
        self.breaks([*SAVED, missing], "NEVER_NOT_FOUND")
        self.passes([*SAVED, call("delete", 2, "a", 1, outcome="UNKNOWN"), missing])

    def test_a_deleted_state_returns(self) -> None:
        deleted = [*SAVED, call("delete", 2, "a", 1)]
        self.breaks([*deleted, grant(3, "b", 2, 1, "x")], "DELETED_STAYS_DELETED")
        self.passes([*deleted, grant(3, "b", 2)])

    def test_a_deleted_minted_id_returns(self) -> None:
        calls = [*SAVED, call("delete", 2, "a", 1), grant(3, "b", 2)]
        self.breaks([replace(c, key="escrow/~1") for c in calls], "DELETED_STAYS_DELETED")

    def test_a_changed_byte_is_noticed(self) -> None:
        name = states.fresh()
        text = states.encode(name)
        self.assertEqual(name, states.decode(text))
        self.assertIn("garbled", states.decode(text[:40] + text[44:]))


class ApiTest(JudgeTest):
    def test_a_repeat_gets_another_grant(self) -> None:
        self.breaks([grant(0, "a", 1), grant(1, "a", 2, request=1)], "REPEAT_IS_THE_SAME_GRANT")

    def test_a_repeat_after_a_rival_may_be_a_new_grant(self) -> None:
        rival = grant(1, "b", 0, outcome="UNKNOWN")
        self.passes([grant(0, "a", 1), rival, grant(2, "a", 3, request=1)])

    def test_but_not_after_a_refused_one_or_with_no_epoch_between(self) -> None:
        for outcome, epoch in (("OWNED", 3), ("UNKNOWN", 2)):
            calls = [grant(0, "a", 1), grant(1, "b", 0, outcome=outcome)]
            self.breaks([*calls, grant(2, "a", epoch, request=1)], "REPEAT_IS_THE_SAME_GRANT")

    def test_a_refused_claimant_turns_out_to_own(self) -> None:
        refused = grant(0, "a", 0, outcome="UNAVAILABLE")
        owned = grant(1, "b", 0, outcome="OWNED", owner="a")
        self.breaks([refused, owned], "REFUSAL_GRANTS_NOTHING")

    def test_an_error_has_the_wrong_status(self) -> None:
        self.breaks([grant(0, "a", 0, outcome="OWNED", status=500)], "ERRORS_AS_DOCUMENTED")
