# The feed was out of order after a change of parts

**Found by** a model tester. One player's versions came as 4, 5, 6, 7, 0, 1, 2, 3.

**Cause.** Each part has its own series, and the tail held a change back only for other clusters.

**Fix.** A change also waits while a series that may have had its shard has an unread file with an earlier change. Both times are stamps of the object's own changes, so wrong clocks cannot release it early.

**Test.** `SoundnessTest.changesStayInOrderWhenThePartsChangeAndChangeBack`.

**Not taken.** Sorting whole series fails when the parts change back.
