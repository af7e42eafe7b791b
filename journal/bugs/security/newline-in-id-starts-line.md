# A newline in an id started a line of output

**Found by** a model tester, in `import` and `object write`.

**Cause.** Only tables and listings turned it into a space.

**Fix.** They share `Output.oneLine`. A host's own message, and the last one of a failed `history erase`, can still have the newline.

**Test.** `ImportAndExportTest.aNewlineInAnIdStartsNoLine`.
