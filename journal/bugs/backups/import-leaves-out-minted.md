# An import left out the group's own minted ids, and gave a false reason

**Found by** the combinations tester, a model, who followed the advice to export a class and import it into a new one.

**Cause.** Such an id is kept out without a look, which the command reported as "they differ, were deleted or have moved".

**Fix.** The host says why, the command counts those lines apart and says to give them names, and so does the advice. Creating them was not taken: a minted id is known to be unused
by a mark of its session's requests, which an import would go round. Refusing the whole file was not taken either, as it would stop the rest of an export from being loaded again.

**Cost.** The report has one more key, `minted`.

**Test.** `ImportAndExportTest.mintedIdsAreLeftOutForTheTrueReason`.
