from dataclasses import replace

from blackbox import states
from blackbox.record import Call, Export, Line, Record, Room

from .records import JudgeTest, call, grant, write

IMPORTED = call("import", 0, "", 0, version=7, state="old")
SAVED = [IMPORTED, grant(1, "a", 1, 7, "old"), write(2, "a", 1, 8, "new")]
OLD, NEW, EMPTY = (Line(IMPORTED.key, *shown) for shown in ((7, "old"), (8, "new"), (0, "")))


def exported(calls: list[Call], *lines: Line) -> Record:
    return Record(calls=calls, exports=[Export("inventory", 5, 7, lines)])


class ImportTest(JudgeTest):
    def test_an_imported_object_is_empty_or_another(self) -> None:
        self.passes(SAVED)
        for shown in (grant(1, "a", 1), grant(1, "a", 1, 1, "old"), grant(1, "a", 1, 7, "x")):
            self.breaks([IMPORTED, shown], "ONLY_WRITES_APPEAR")

    def test_an_imported_object_is_not_found(self) -> None:
        absent = grant(4, "b", 0, outcome="NOT_FOUND")
        self.breaks([IMPORTED, absent], "IMPORTED_IS_THERE")
        self.passes([replace(IMPORTED, outcome="UNKNOWN"), absent])
        self.passes([*SAVED, call("delete", 3, "a", 1), absent])

    def test_an_import_overwrites(self) -> None:
        again = grant(4, "b", 2, 7, "old")
        self.breaks([*SAVED, again], "NEVER_EMPTY_OR_OLDER", "GRANT_SEES_EVERYTHING")


class ExportTest(JudgeTest):
    def test_an_object_is_missing_or_there_twice(self) -> None:
        self.passes(exported(SAVED, NEW))
        self.breaks(exported(SAVED), "EXPORT_OMITS_NOTHING")
        self.breaks(exported([IMPORTED]), "EXPORT_OMITS_NOTHING")
        self.breaks(exported(SAVED, NEW, NEW), "EXPORTED_ONCE")

    def test_a_state_is_old_forged_refused_or_deleted(self) -> None:
        later = Line(NEW.key, 9, "later")
        for record in (
            exported(SAVED, OLD),
            exported(SAVED, EMPTY),
            exported(SAVED, later),
            exported([], NEW),
            exported([*SAVED, write(3, "a", 1, 9, "later", outcome="RULES_UNMET")], later),
            exported([*SAVED, write(8, "a", 1, 9, "later")], later),
            exported([*SAVED, call("delete", 3, "a", 1)], NEW),
        ):
            self.breaks(record, "EXPORT_IS_GENUINE_AND_NEW")

    def test_a_change_during_the_export_may_show_or_not(self) -> None:
        changed = [*SAVED, write(6, "a", 1, 9, "later")]
        self.passes(exported(changed, NEW))
        self.passes(exported(changed, Line(NEW.key, 9, "later")))
        deleted = [*SAVED, call("delete", 6, "a", 1, outcome="UNKNOWN")]
        self.passes(exported(deleted))
        self.passes(exported(deleted, NEW))


class DiskTest(JudgeTest):
    def test_a_host_passes_its_threshold(self) -> None:
        self.passes(Record(rooms=[Room("h1", 0, 101, 100)]))
        self.breaks(Record(rooms=[Room("h1", 0, 100, 100)]), "NO_HOST_PASSES_ITS_THRESHOLD")

    def test_only_a_whole_state_is_found_on_a_disk(self) -> None:
        whole, torn = states.fresh(), states.fresh()
        disk = b"7" + states.content(torn)[:-2] + b"..." + states.content(whole)
        self.assertEqual([whole], list(states.within(disk)))
