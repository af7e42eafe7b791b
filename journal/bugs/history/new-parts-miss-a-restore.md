# A restore just before a change of parts was no gap

**Found by** a model tester. A later moment had the same gold twice.

**Cause.** A new series began with no era, so it could not see that the era had changed.

**Fix.** It begins from the time and era of its cluster's other series.

**Test.** `SoundnessTest.aNewPartGoesOnFromTheTimeAndEraOfTheOldOnes`.

**Cost.** An archiver reads one footer of each of its cluster's series when it starts.
