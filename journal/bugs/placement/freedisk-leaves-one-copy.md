# Hosts near their `freedisk` bound leave a shard with one complete copy

**No bug.** A review of 0.4.0's records suspected that one more fault would then lose the shard.

**What happens.** Two members of three that are within 5% of the bound do leave at once, and `status` counts one complete copy. But their disks keep what they had until the shard has settled, and each later write goes to three placed hosts.
So every record stays on three disks.

**Shown by** `DiskTest.aShardThatSuchHostsLeftWithOneCompleteCopyOutlivesThatOne`, which passed with no change to how members leave. It holds the shard in that state for 20 minutes, and switches the complete member off for good.
The new members fill themselves from the old ones, and every state is served.

**Not taken.** Keeping a second member until it is replaced. That would refuse the shard's saves for as long as the copy takes, and protect no more records.
