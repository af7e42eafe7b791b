# A mark that 0.2.0 wrote too early was believed

**Found by** the developers of 0.3.0, who stopped it from being written. Fixed for names in 0.3.1, and for minted ids and sweeps in 0.4.0.

**How it showed.** In 0.2.0, a change of standbys in the moment between a purge's check and its commit left a shard's mark saying
that the earlier list was finished. If the holder then went dark before that list really was, heirs skipped it for the shard's objects. An escrow was then `NOT_FOUND`, which can duplicate an item.

**Cause.** A false mark has the same bytes as a true one, and a true one keeps a purged object from coming back out of an old list when gossip has forgotten
that the list is finished.

**Fix for names.** It was first thought that marks could therefore never be ignored. But only minted ids are purged. If a list is really finished, a later one has a
record of each of its names, so the heir never gets as far. It goes by the mark only for minted ids.

**That left a hole for names.** When the new list's standbys had swept their copies, their mark made them announce that all earlier lists were finished too. A name that only the old standby had was then never read.

**What can be false.** 0.2.0 checked in the same turn that no list was unfinished, and its purge was refused if the holder had changed. So even its marks are true of earlier *holders*. They can be wrong only
about earlier lists of the holder that wrote them. And that holder has one record for all its lists, so they matter only when standbys answer in its place.

**Fix.** `record.FinishedMark` has the rule, for heirs, backups and sweeps. A purge also writes `surely_finished_below`. Where only the old field covers a list of the same holder:

| Who | Does |
|---|---|
| An heir | Reads that list. The holder's record is taken as it is. A standby's copy of a minted object waits for the holder, and is `LOST` once that is written off. If it was leaving, the pointer stays, so it is `LOST` only if it never arrived |
| A standby that has swept | Keeps its list open until the earlier one is finished by its own members, so that the heir sees the mark |

**Why the copy is not served.** Take two runs that end with the holder dark. In one, the mark is false and the id was never committed in the new list. In the other, the list
was finished, the id was deleted and purged, and a power cut took the fact from every host. In both, the old standbys have the object, and the new ones have a mark and no
record. Serving it would bring a deleted escrow back in the second.

| Not taken | Why |
|---|---|
| Read past every old mark, and take a record whose holder says that nobody has read it | An heir that read the standbys left no note at the holder, so a deleted id could return. And it doubts true marks: with the earlier holder switched off, forgotten ids would be `STRANDED` |
| Say `LOST` as soon as the holder does not answer | This was the first fix, and a tester, a model, broke it. A live holder that missed one question lost the object for good, as did a dark one that returned with it. No operator had written anything off, and `acceptLoss` could repeat epochs |

**The way out.** Waiting was first rejected because `config abandon` is refused while standbys seem able to hand over. So an heir that meets such a copy gossips that the list `needs_holder`.
`status` then shows the list as waiting for the dark holder, and it can be abandoned. The fact names no member, so a host of 0.3.1 passes it on and counts it for nothing.

**The test that was wrong.** `OpenLossesTest.soItDoesForAMintedId` planted a mark at an heir about an earlier holder, which 0.2.0 could not write. It was replaced by cases with the mark that it could.

**On real hosts.** Release 0.2.0 wrote the mark in three runs of three, when a replica of the holder was paused for 0.4 s amid purges and a change of standbys. In one run with no pause it did not.
The holder was then killed, the others were upgraded, and 96 of its minted escrows were read:

| | Holder retired dark | Holder back | Or abandoned |
|---|---|---|---|
| The first fix | `LOST` | `LOST` | Not run |
| This one | `UNAVAILABLE` | Served | `LOST` |
| The first fix, with no purges | Served | Served | Not run |

**Cost.** One number in each mark, and one kind of fact. Such objects are not granted 22 s after the retirement, as other protected ones are, and past 1,024 of them in a shard its sweep stops for the rest too.
That needs a holder that is dark, with a change of standbys unfinished or forgotten, and a shard that has forgotten no id since the upgrade.
A pointer keeps its generation, or it would outrank the object that it leads to. So an id that was lost on its way starts again in the same era.

**Tests.** `FalseMarkTest`, and `OpenLossesTest.anHeirReadsAListThatWasFalselyMarkedFinished`. Four of the former's cases fail with the first fix.
