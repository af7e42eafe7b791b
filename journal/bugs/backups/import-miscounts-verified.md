# An import counted lines that it had created as "there already"

**Found by** a model, from reading [the fix before](import-resume-hides-conflicts.md).

**Cause.** With `--from-line`, the verifying pass creates any earlier line that is missing, and the report took its count from the loading alone.

**Fix.** It adds both. That costs nothing.

**Test.** `ImportAndExportTest.aLineThatOnlyTheVerificationLoadsCountsAsCreated`.
