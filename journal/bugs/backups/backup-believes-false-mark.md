# A backup believed a mark that heirs no longer do

**Found by** the tester of the operator's tools, a model, as a lead from reading.

**How it showed.** In the simulator, with a [false mark](../recovery/false-finished-mark.md) planted at an heir, a backup left out a name that had yet to be handed over. A restore would have deleted it.

**Cause.** `Sieve` took a name that the heir lacked, under such a mark, for forgotten. `Heir` had been taught that no name is ever forgotten.

**How likely.** No run of 0.2.0 was found that leads there. Its false mark always names a list of the holder that wrote it, so it misleads a backup only if that list is finished before an earlier one of the same holder.

**Fix.** Neither goes by the mark for a name. For a minted id both ask `FinishedMark` what it proves.

**Cost.** None.

**Test.** `BackupsInAHandoverTest.aNameIsSavedThoughItsHeirHasAFalseMark`, which failed before.
