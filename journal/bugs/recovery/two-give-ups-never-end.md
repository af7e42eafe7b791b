# Two give-ups on one list never ended

**Found by** the testers of moves, configuration and combinations, all models.

**How it showed.** A holder and one of its standbys each gave up shards. Their lists stayed unfinished, a third of the escrows
were neither restored nor `LOST`, and no backup could be taken again.

**Cause.** A list finished only when its holder, or all its standbys, had swept every shard, and nobody swept a shard that it
had given up. Each place that counted members had its own idea of who had forgotten: the heir, the directory, the sweep and
`status`.

**Fix.** One rule, `Gone`. A member is gone for a name if it was abandoned or gave up the name's shard. It is never counted and
never awaited, and a list with too few members left is written off for that name. The configuration records each write-off with
the list's members, so the names in doubt are exact, and stay known after the list is dropped.

A member with lost shards sweeps the others and reports a partial sweep. A list finishes by the usual quorum of whole sweeps, or
else when every member that is not abandoned has reported. The copy that one standby has left is never used, since it may be
older.

**Tried, or not taken.** Marking the whole of the later loss as an only copy needs no new field, but would put names in doubt
where two clusters lost different shards and nothing is gone.

**Cost.** Three optional fields, used once the configuration's gate is open. A list that was already stuck gets its write-off
with the first change after the upgrade, which may take an era.

**Test.** `GoneHoldersTest.aHolderAndItsStandbyBothGiveAShardUp`, `GoneKeepersTest.twoOfThreeKeepersGiveShardsUp`.
