# An older command could switch history off

**Found by** a model tester, from reading.

**Cause.** `class apply` replaces a class whole. The commands of 0.3.1 drop the `history` key, from `class list --yaml`
and from `restore --rules`.

**Fix.** Switching history off takes `history: false`, or `--force`.

**Test.** `ErasureTest.noRestoreBringsBackAMintedIdOrANameInAnyGroup`.
