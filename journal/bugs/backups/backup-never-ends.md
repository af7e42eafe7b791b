# A backup never ended beside a damaged record

**Found by** a tester, a model, who saw it once. The cause is from reading, and a scripted host shows it.

**Cause.** A refused page begins its shard again. If the damaged record lay past the first page, every try got some answers, and each answer renewed the
command's minute of patience.

**Fix.** The minute counts from the first refusal since the shard last gave an object that was new. Then the backup exits 1 with the host's reason.

**Cost.** None.

**Test.** `WholeAnswersTest.aBackupGivesUpOnAShardThatAlwaysFailsPastItsFirstPage`.
