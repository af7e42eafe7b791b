# Names whose directory entry was given up came back empty after an abandonment

**Found by** the testers of configuration, backup and combinations, all models.

**How it showed.** Objects of the abandoned cluster were granted empty to a plain `create`, and objects that had left it were
`NOT_FOUND`.

**Cause.** The seats stand in for a lost entry, and a seat's blank was doubted only after a give-up, not after an abandonment.

**Fix.** `LostEntries` uses the same test as everyone else, `Losses.mayHaveTaken`. It no longer calls a new name `STRANDED`
because an earlier seat is.

**Tried, or not taken.** Writing lost entries back during the handover would spare that cost. It needs a sweep of every seat,
and is not built.

**Cost.** New names of those directory shards are `LOST` until `acceptLoss`.

**Test.** `GoneKeepersTest.aNameWhoseEntryAndHomeAreBothGoneIsLostAndNotNew`.
