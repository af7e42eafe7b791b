from dataclasses import replace

from blackbox.record import Purse, Record, Restoration

from .records import JudgeTest, grant, write

ANN, BOB = "inventory/ann", "inventory/bob"
PURSES = [Purse("has", ("sword",)), Purse("gives", (), ("sword",)), Purse("gets", ("sword",))]
TRADE = [
    grant(0, "a", 1, key=ANN),
    grant(0, "a", 1, key=BOB),
    write(1, "a", 1, 1, "has", key=ANN),
    write(3, "a", 1, 2, "gives", key=ANN),
    write(5, "a", 1, 1, "gets", key=BOB),
    write(7, "a", 1, 3, "gave", key=ANN),
]


def restored(ann: str, bob: str, end: float = 10, epoch: int = 2) -> Record:
    grants = (grant(20, "b", epoch, 4, ann, key=ANN), grant(20, "b", epoch, 4, bob, key=BOB))
    return Record(TRADE, purses=PURSES, restorations=[Restoration(2, end, grants)])


class BackupTest(JudgeTest):
    def test_every_cut_passes(self) -> None:
        for ann, bob in (("has", ""), ("gives", ""), ("gives", "gets"), ("gave", "gets")):
            self.passes(restored(ann, bob))

    def test_a_torn_cut_duplicates_or_loses_the_item(self) -> None:
        for ann, bob in (("has", "gets"), ("gave", ""), ("", "")):
            self.breaks(restored(ann, bob), "BACKUP_IS_ONE_CUT", "EACH_ITEM_ONCE")

    def test_a_later_write_survives_the_restore(self) -> None:
        self.breaks(restored("gives", "gets", end=4), "BACKUP_IS_GENUINE")

    def test_an_epoch_is_used_again(self) -> None:
        self.breaks(restored("has", "", epoch=1), "RESTORED_ONLY_RISES")

    def test_files_are_held_to_the_cut_but_have_no_epochs(self) -> None:
        def files(ann: str, bob: str) -> Record:
            record = restored(ann, bob, epoch=0)
            return replace(record, restorations=[replace(record.restorations[0], restored=False)])

        self.passes(files("gives", "gets"))
        self.breaks(files("has", "gets"), "BACKUP_IS_ONE_CUT", "EACH_ITEM_ONCE")
