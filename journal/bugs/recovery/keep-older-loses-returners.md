# After a put-back, every player who had travelled and come home was `LOST`

**Found by** a model tester, on real hosts of 0.5.0.

**How it showed.** After the snapshot, 20 objects were activated in another cluster and then at home again. `--keep-older` made all of them `LOST`, and the snapshot's states were swept away. Objects with the same saves and no trip were served as older.

**Cause.** A later pointer that led back voided the kept copy. That [was chosen](../standbys/pointer-outdates-its-object.md), so as not to undo writes that another cluster was known to have had. But those writes are gone either way, and the manual promises the newest state that is left.

**Fix.** Such a copy is kept like any other, once every seat has answered. A state that the sender still carries wins. That deleted the rules which told a return from an inferred pointer.

**Test.** `KeptArrivalTest.aCopyThatMissed…`, which demanded `LOST` before.
