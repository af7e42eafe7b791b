# `import --with` kept only the last file of a class

**Found by** a model tester, before the option was released. The import said that the other sides were in no file, and its `--force` then made players `LOST`.

**Cause.** The option was a map from class to file.

**Fix.** It is a list.

**Test.** `SavedTransfersTest.aLoneFileNeedsTheOneWithTheOtherSide`.
