from dataclasses import replace
from typing import Any

from blackbox.record import UNKNOWN, Call, Closing, Letter, Record, Restoration

from .records import JudgeTest, call, grant, write

ANN, BOB = "inventory/ann", "inventory/bob"
HELD = [grant(0, "a", 1, key=ANN), grant(0, "a", 1, key=BOB)]
SWORD, FOUND = Letter("sword", BOB), Letter("sword", ANN, "7")
SENT = write(1, "a", 1, 1, "gave", key=ANN, sends=(SWORD,))
POSTED = call("post", 1, "shop", 0, key=BOB, sends=(SWORD,))


def atomic(outcome: str = "OK") -> list[Call]:
    return [
        write(1, "a", 1, 1, state, key=key, atomic=("gave", "got"), outcome=outcome)
        for key, state in ((ANN, "gave"), (BOB, "got"))
    ]


def next_grants(ann: str, bob: str, version: int = 1) -> list[Call]:
    states = {ANN: ann, BOB: bob}
    return [grant(20, "a", 2, version if s else 0, s, key=key) for key, s in states.items()]


def inbox(at: float, *letters: Letter, key: str = BOB) -> Call:
    return call("inbox", at, "a", 1, key=key, inbox=letters)


def restored(calls: list[Call], ann: str, bob: str, *letters: Letter) -> Record:
    grants = tuple(replace(each, version=9) for each in next_grants(ann, bob))
    restoration = Restoration(0, 10, grants, inboxes=(inbox(21, *letters),))
    return Record([*HELD, *calls], restorations=[restoration])


class AtomicWriteTest(JudgeTest):
    def test_an_unknown_write_may_end_either_way(self) -> None:
        for ann, bob in (("gave", "got"), ("", "")):
            self.passes([*HELD, *atomic(UNKNOWN), *next_grants(ann, bob)])

    def test_but_not_half_way(self) -> None:
        self.breaks([*HELD, *atomic(UNKNOWN), *next_grants("", "got")], "ALL_OR_NONE")

    def test_nor_in_a_backup(self) -> None:
        self.passes(restored(atomic(), "gave", "got"))
        self.breaks(restored(atomic(), "", "got"), "RESTORED_ALL_OR_NONE")


class LetterTest(JudgeTest):
    def test_a_letter_arrives_and_is_consumed(self) -> None:
        eaten = write(3, "a", 1, 1, "got", key=BOB, consumes=(FOUND,))
        self.passes([*HELD, SENT, inbox(2, FOUND), eaten, inbox(4)])
        again = [*HELD, SENT, inbox(2, FOUND), eaten, inbox(4, FOUND)]
        self.breaks(again, "CONSUMED_LETTER_IS_GONE", "EACH_LETTER_ONCE")

    def test_a_letter_or_post_is_lost(self) -> None:
        for origin in (SENT, POSTED):
            self.breaks([*HELD, origin, inbox(2)], "EACH_LETTER_ONCE")

    def test_a_letter_arrives_twice(self) -> None:
        twice = inbox(2, FOUND, replace(FOUND, id="8"))
        self.breaks([*HELD, SENT, twice], "LETTER_IS_IN_ONE_PLACE", "EACH_LETTER_ONCE")

    def test_a_refused_or_undone_write_sends(self) -> None:
        self.breaks(
            [*HELD, replace(SENT, outcome="OVERLOADED"), inbox(2, FOUND)], "LETTER_WAS_SENT"
        )
        unknown = [*HELD, replace(SENT, outcome=UNKNOWN), inbox(2, FOUND)]
        self.passes(unknown)
        self.breaks([*unknown, *next_grants("", "")], "LETTER_WAS_SENT")

    def test_a_letter_returns_from_an_object_that_exists(self) -> None:
        back = inbox(2, Letter("sword", BOB, "7", returned=True), key=ANN)
        self.passes([HELD[0], SENT, back])
        self.breaks([*HELD, SENT, back], "RETURNS_ONLY_FOR_CAUSE")

    def test_a_closing_excuses_only_the_returns_of_its_class_and_time(self) -> None:
        calls = [*HELD, SENT, inbox(2, Letter("sword", BOB, "7", returned=True), key=ANN)]
        self.passes(Record(calls=calls, closings=[Closing("inventory", 0, 5)]))
        for other in (Closing("inventory", 3, 5), Closing("escrow", 0, 5)):
            self.breaks(Record(calls=calls, closings=[other]), "RETURNS_ONLY_FOR_CAUSE")

    def test_a_closing_excuses_invalid_only_for_new_work_in_its_class(self) -> None:
        refusal: dict[str, Any] = {"outcome": "INVALID", "status": 400}
        claim, closed = grant(1, "b", 0, **refusal), [Closing("inventory", 0, 5)]
        self.passes(Record(calls=[claim], closings=closed))
        for wrong in (replace(claim, key="escrow/e"), write(1, "a", 1, 1, "x", key=ANN, **refusal)):
            self.breaks(Record(calls=[*HELD, wrong], closings=closed), "ERRORS_AS_DOCUMENTED")

    def test_a_repeated_post_is_called_new(self) -> None:
        arrived = [*HELD, POSTED, inbox(2, replace(FOUND, other=""))]
        self.passes([*arrived, replace(POSTED, repeat=True)])
        self.breaks([*arrived, POSTED], "POST_IS_TAKEN_ONCE")

    def test_a_backup_has_a_letter_if_and_only_if_it_has_its_sending(self) -> None:
        calls = [SENT, inbox(2, FOUND)]
        self.passes(restored(calls, "gave", "", FOUND))
        self.passes(restored(calls, "", ""))
        self.breaks(restored(calls, "gave", ""), "RESTORED_LETTER_ONCE")
        self.breaks(restored(calls, "", "", FOUND), "RESTORED_LETTER_ONCE")
