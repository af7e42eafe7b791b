import math
from dataclasses import replace

from blackbox.record import Fed, Feed, Line, Record

from .records import JudgeTest, call, grant, write

SAVES = [grant(0, "a", 1), write(1, "a", 1, 1, "one"), write(3, "a", 1, 2, "two")]
REFUSED = write(4, "a", 1, 3, "three", outcome="OVERLOADED")
ONE, TWO, THREE = (
    Fed(Line("inventory/p", n, state), f"0{n}")
    for n, state in enumerate(("one", "two", "three"), 1)
)


def fed(*changes: Fed, gap: tuple[float, float] = (-math.inf, 0)) -> Record:
    return Record([*SAVES, REFUSED], feeds=[Feed("inventory", changes, (gap,))])


class LookTest(JudgeTest):
    def test_a_look_shows_the_last_save(self) -> None:
        self.passes([*SAVES, call("look", 3.2, "b", 0, version=1, state="one")])
        self.breaks(
            [*SAVES, call("look", 4, "b", 0, version=1, state="one")], "LOOK_SEES_EVERYTHING"
        )

    def test_a_look_shows_a_refused_write(self) -> None:
        look = call("look", 5, "b", 0, version=3, state="three")
        self.breaks([*SAVES, REFUSED, look], "LOOK_SHOWS_ONLY_SAVES")


class FeedTest(JudgeTest):
    def test_lines_may_repeat(self) -> None:
        self.passes(fed(ONE, TWO, ONE, TWO))

    def test_only_its_own_gap_excuses_a_missing_save(self) -> None:
        self.passes(fed(TWO, gap=(1, 2)))
        self.breaks(fed(TWO, gap=(2, 3)), "EVERY_SAVE_IS_FED")

    def test_lines_are_out_of_order(self) -> None:
        self.breaks(fed(TWO, ONE), "FED_IN_ORDER")
        self.passes(fed(TWO, ONE, gap=(1, math.inf)))

    def test_orders_do_not_follow_the_saves(self) -> None:
        self.breaks(fed(TWO, replace(ONE, order="03")), "FED_IN_ORDER")
        self.breaks(fed(ONE, replace(TWO, order="01")), "FED_IN_ORDER")

    def test_a_refused_write_is_fed(self) -> None:
        self.breaks(fed(ONE, TWO, THREE), "ONLY_SAVES_ARE_FED")
