# The feed gave a restore before the saves that it undid

**Found by** a model tester. Five of ten minted objects that had moved ended with the undone state. A later tester saw the same after `acceptLoss`.

**Cause.** A restore stamps the record at the backup's home, which does not know where the later saves were made.

**Fix.** A `restore` line waits until every cluster has been read up to it. So does an object's first change in an era that a cluster has not been read into, as after `acceptLoss`.

**Test.** `SoundnessTest.aRestoreWaitsForTheSavesThatItUndidElsewhere` and `aNewStartAfterALossWaitsForTheSavesThatWereLost`.

**Cost.** Such a line can come up to 10 s later.
