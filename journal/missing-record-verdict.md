# One verdict on a missing record

**The problem.** Giving up one damaged record put every id of its shard in doubt (`Losses.wroteOff`), and a second rule then spared some (`isSpared`), at four of the twenty or so places that asked.
Five bugs lay between the two. Twelve cases in the simulator showed them, and all failed before this change:

| Answered `LOST`, though only another record was damaged | Test |
|---|---|
| An object on its way, [if its new cluster was also rebuilt](bugs/recovery/travellers-lost-after-a-rebuild.md) | `RuinBesideAMoveTest.orBetweenThatAndTheGiveUp`, `orLongAfter…` |
| The same, if any cluster had ever given up that whole shard | `theyAreKeptThoughTheirWholeShard…` |
| The same, [past 256 records](bugs/storage/many-ruins-doubt-whole-shards.md) | `andIfThereIsOneRecordMore`, `aGiveUpThatLeavesRecords…` |
| A protected object that a standby lacked, if that standby gave a record up and the holder was abandoned | `RuinBesideALossTest.soDoThoseThatOnly…`, `andThoseThatWereOnTheirWay…` |
| [An id that does not exist](bugs/recovery/give-up-doubts-forgotten-ids.md) | `ForgottenBesideARuinTest`, `RuinBesideAMoveTest.aNameWhoseCreation…` |

**The design.** `record.MissingRecord` is a pure function of the configuration, a chain and an id. It gives one ordered value: `NOTHING`, `LATEST_CHANGES`, `RECORD` or `SHARD`.

| Asked of | The loss is |
|---|---|
| A member | The greatest of its abandonment and its give-ups. A give-up of damaged records counts only if a digest is of this id's key or the seat's mark, or one is lacking |
| A list | The lesser of the holder's and the worst standby's, since it is read from either |
| A seat | The greatest of all its lists on record |

That replaced `wroteOff`, two `isSpared`, `isWrittenOff`, `abstains`, `ofOnlyCopy`, `isStillRead`, `keepsTheRest`, `standbysKeepTheRest`, `lostOnlyOthers` and `allLostOnlyOthers`.
An object on its way needs no rule of its own any more: it arrives as any other does, without the wait of over a minute for a lost shard's owners.

Safety rests on one relation: a seat's loss is never less than any of its lists'. An heir leaves a record missing where a list may have lost it, and the seat must then not call the id new.
`MissingRecordTest` checks that for each of its 35 histories.
No seeded run gives up a damaged record, so `RandomRuinsTest` does, amid unfinished moves, copies and handovers. Its first 120 seeds passed. It is a weak net for needless losses: 0.3.1 fails only one of its first 12.

**A trap.** A narrower verdict is unsafe for old give-ups. An heir of 0.3.1 passed over records by the wider rule, and relied on the seat to say `LOST` at the first claim. After an upgrade
those would have been `NOT_FOUND`. This was found by reading. So a give-up says whether every host judged it by name (`judged_by_name`), and one that does not keeps the two wider rules: a standby's digests are not believed,
nor a lone holder's if any cluster has lost that id.

| Not taken | Why |
|---|---|
| Make `wroteOff` false for a spared name, in two lines | It passed three of the tests. It leaves the standbys, other clusters' losses and backups as they were |
| Doubt the whole shard for every old give-up | Objects on their way that 0.3.1 would have kept would be lost by upgrading |
| Match a digest against every key that the id could have | An heir's outdated standby copy would cost the object. A holder is asked only about its own record |

**Cost.** Up to two hashes for each digest and list, only for a seat and shard that a give-up touched. With no loss on record it is two comparisons.

**What is left.** If the damaged record is the seat's own mark, every id of that seat and shard with no record is in doubt. A retired cluster's owners cannot save in the shard if the heir that gave a record up was their only standby.
