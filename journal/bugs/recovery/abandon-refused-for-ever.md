# A destroyed cluster could not be abandoned once its standby had given up a shard

**Found by** the testers of moves, configuration and combinations, all models.

**How it showed.** `config abandon` said for good that the objects were still being handed over, so none of them became `LOST`.

**Cause.** `Handovers` called a list stuck by counting its dark members. One of three was dark, but a second could never finish.

**Fix.** `Handovers` asks the rule that finishes lists whether those who answer could finish this one. A list behind a stuck one
waits for the same clusters.

Abandoning gives a list up only if it has no standbys or one of them is abandoned too. Otherwise the holder is just gone, by
[the rule for members that are gone](two-give-ups-never-end.md): the standbys hand over what they both have, even if one is
dark for a while.

**Tried, or not taken.** With the truer count, a give-up beside a dark standby was at first refused as `STRANDED`, which it has
no flag to override. It strands nothing new, so it is exempt.

**Cost.** With a holder and a standby both destroyed, both must be abandoned.

**Test.** `GoneHoldersTest.aClusterIsAbandonedThoughItsStandbyGaveAShardUp`,
`aStandbyThatIsOnlyDarkHandsOverAfterTheHolderIsAbandoned`.
