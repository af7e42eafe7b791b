# A gathering served the older states of one disk that was put back

**Found by** a model tester, on real hosts, who was trying [the fix for a rebuild's survivor](rebuild-believes-put-back-survivor.md).

**How it showed.** One host came back with an older disk, and got a lease. Before repair had refilled it, the shard's other disks were lost. The shard was rightly lost, and `status` suggested `cluster recover --gather`. That asked nothing, and served 200 of 200 objects at older states; with repair running, 12 of 400. A rebuild with `--unchanged` served 103 and 158 of 200.

**Cause.** A gathering does without a gap if some disk "was a member, and so has all that its last term acknowledged" (`Coverage.heardOf`). That is false of a disk that was put back. The host had noticed, by the machine's memory or the folder's birth times, but kept that only in its controller, which forgets it at the first lease.

**Fix.** A host that finds its folder put back or copied marks each replica (`Vouch.doubtItsAge`). A marked replica vouches only for what it really has. When it joins a term, what it lacks becomes a gap that nobody has heard, which is stored until it is refilled. So the shard stays lost. If the folder surely lacks writes, a rebuild also takes its classes for unsure, whatever the word.

The mark `in_doubt` would have done that with no new field. But it also keeps a disk from counting when a primary is chosen, so a cluster that had merely been moved would wait for every host.

**What is left.** A device that is rolled back *with* a reboot shows nothing, and a gathering still believes it. The voters' receipts could show it up, since they say how far a term had committed. They keep only a shard's latest term, though, and the one that matters here is earlier. Keeping a receipt for each term until the shard is whole again is the fix to try. Until then, start a host empty rather than from a snapshot.

**Tests.** `PutBackSurvivorTest.aGathering…`. The one with a reboot is expected to fail.
