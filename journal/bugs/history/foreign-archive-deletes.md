# A restore applied an unrelated group's erasures

**Found by** a model tester. Release 0.4.0 has it too.

**How it showed.** A group restored its own backup while `TENURE_ARCHIVE` still named the archive of a staging group, which had erased namesakes. The restore deleted those three players, and exited 0.

**Cause.** `ErasureOptions` applied every list that it was given, whoever's it was.

**Fix.** Objects that only a third group's list leaves out are named in a refusal, which `--force` overrides.
Ignoring such a list would be wrong too: the objects may have come from that group, by an earlier restore.

**Test.** `ErasureTest.noRestoreBringsBackAMintedIdOrANameInAnyGroup`.
