# A record that had lost its key on every replica closed its shard

Found by the storage tester, a model, as what was left of [an earlier bug](one-damaged-record-closes-shard.md).

**How it showed.** Two bits of one record's head were flipped on three replicas. After a member was replaced and the others restarted, every object of the shard was `UNAVAILABLE`.

**Cause.** A copy had nothing to send for that position, so the new member kept a gap, and a primary with a gap serves nothing.

**Fix.** The index still has the key's digest. It was thought useless to another replica, which hashes under another secret, but the secret can travel with it.
The new member keeps both as a `Ruin` in its metadata, in place of the gap. It refuses the one key that has that digest, even if it holds an older record of it, and any scan. It goes on asking for a sound copy.
On the disk the position stays among the gaps, so a host that is rolled back to an earlier release still refuses.

**Not taken.** A stand-in row under a made-up key: a sound copy would then share its position, and a page of a copy assumes one row for each.

**Cost.** One hash for each ruin at each read of that shard. Past 1,024 ruins in a shard, the rest stay gaps.

**What is left.** A replay that meets the damage has no digest, so it [drops the replica](K12-one-bit-loses-shard.md). If all do so at once, [the shard is lost](unnoticed-ruin-loses-shard.md).
A ruined mark of the shard's own [closed it](ruined-mark-closes-shard.md).

**Tests.** `DamagedStateTest.soIsOneWhoseHeadNoReplicaCanRead`, which was expected to fail, and `aMemberThatMissedARuinedRecord…`.
