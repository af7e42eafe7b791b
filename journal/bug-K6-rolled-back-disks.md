# A shard whose disks were all put back grants an older state

**Found by** the models that first built it, who listed it as a limit.

**How it showed.** Every member of a shard was restarted from a copy of its disk. The state from before an acknowledged write was granted.

**Cause.** The controller knows terms, and no commits.

**Fix.** In part. A primary was chosen as soon as two disks had answered; every member that is up is waited for, so two rolled-back disks of three lose nothing while the third is there.

**Why not the rest.** In one run a shard is idle, and its members restart. In another it takes a write, and they restart from copies made
just before. Every disk and the controller are then the same in both, and the first must serve. Only a record of each commit outside the
shard could tell them apart, and that is one more replica.

**Not done.** For `survive: cluster`, a standby has the later copy and could raise an alarm.

**Cost.** Such a choice waits for the slowest member that is up.

**Test.** `SuccessionTest.aThirdDiskThatIsUp…`. `RolledBackTest.anOlderStateIsNotGranted` is expected to fail.
