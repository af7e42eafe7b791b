# A gathering served the older states of one disk that was put back

**Found by** a model tester, on real hosts, who was trying [the fix for a rebuild's survivor](rebuild-believes-put-back-survivor.md).

**How it showed.** One host came back with an older disk, and got a lease. Before repair had refilled it, the shard's other disks were lost. The shard was rightly lost, and `status` suggested `cluster recover --gather`. That asked nothing, and served 200 of 200 objects at older states; with repair running, 12 of 400. A rebuild with `--unchanged` served 103 and 158 of 200.

**Cause.** A gathering does without a gap if some disk "was a member, and so has all that its last term acknowledged" (`Coverage.heardOf`). That is false of a disk that was put back. The host had noticed, by the machine's memory or the folder's birth times, but kept that only in its controller, which forgets it at the first lease.

**Fix.** A host that finds its folder put back or copied marks each replica (`Vouch.doubtItsAge`). A marked replica vouches only for what it really has. When it joins a term, what it lacks becomes a gap that nobody has heard, which is stored until it is refilled. So the shard stays lost. If the folder surely lacks writes, a rebuild also takes its classes for unsure, whatever the word.

The mark `in_doubt` would have done that with no new field. But it also keeps a disk from counting when a primary is chosen, so a cluster that had merely been moved would wait for every host.

## With a reboot

A device that is rolled back *with* a reboot shows nothing to its host. It misled a gathering in three ways: after it had rejoined, as the source for a substitute, and as the next primary if the shard had gone on short-handed without it.

**Fix.** The other members know better, and say so before they are lost. No whole record commits until every member has synced a vouch for it. So a primary's last vouch in the term that it ends is an exact line: every member has the log so far, and no save past it was acknowledged.

- It goes into the history (`TermSpan.saved_through`), which every joiner and source is given. What a disk lacks below it is unheard.
- While the shard is short-handed no other disk takes the history, so the line also goes into the shard map, with the report that opens the term. A disk that falls short of it counts as put back, and `status` offers `--keep-older`.
- A snapshot can have a record and lack its vouch. A rebuild would cut that record as never acknowledged, and now keeps all up to the line.

| Not taken | Why |
|---|---|
| A receipt for each term at the voters, which this entry first proposed | Receipts lag by 0.25 to 2 s, and the last ones die with their primary. That is just the stretch in question |
| The end of the term's log as the line | A sound member lacks what was in flight when it went down. Every gathering after a fault under load would be refused |
| Doubt every disk that has rebooted | The same for a rack's power cut, which is what gathering is for |

**Cost.** A few bytes for each term, and nothing on the request path. Where a successor's own last write was torn it has no vouch to go by, and takes the end of its log. A sound disk may then be refused too. A shard with unheard gaps can only be given up, or given a later disk.

**What is left.** The line needs a primary of 0.5.1, so the machine's mark stays. If the other disks are lost before any later term has opened, only receipts can show the rollback, and not one of under 2 s.

**Tests.** `PutBackSurvivorTest`. Each of the three rules has a planted bug.
