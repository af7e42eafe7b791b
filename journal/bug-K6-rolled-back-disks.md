# A shard whose disks were all put back grants an older state

**Found by** the models that first built it, who listed it as a limit.

**How it showed.** Every member of a shard was restarted from a copy of its disk. The state from before an acknowledged write was granted.

**Cause.** The controller knows terms, and no commits.

**Fix.** In part. A primary was chosen as soon as two disks had answered; every member that is up is waited for, so two rolled-back disks of three lose nothing while the third is there.

Each primary's host also tells the voters how far it has committed (`shard.terms.Receipts`): at once after a rest, and waiting for no answer. A disk that is
behind such a receipt counts as one without the shard, which is then lost. A receipt goes into the controller's log only once it has shown a disk up.

Where the voters are put back too, another cluster can tell (`config.Rollbacks`). Each request for standing carries the controller's position, and a leader that is
behind what it once reported stops its cluster for a rebuild. Opening a session moves that position; a write does not.

**Why not the rest.** In one run a cluster is idle, loses power and restarts, and must serve. In another it takes a write, and every host restarts from a copy made
just before. All disks are the same in both, and no other cluster has heard of it. The same holds for the last 250 ms of commits. Only a record of each commit outside the cluster,
made before the answer, could tell them apart.

**Not done.** For `survive: cluster` a standby is such a record, but each first grant after a restart would have to ask it. Receipts in the controller's log would outlast
a restart, but would send every shard's progress to every host.

**Cost.** A choice by disk waits for the slowest member that is up. A busy host sends each voter four messages a second, and fewer from 25 hosts on.

**Tests.** `RolledBackShardTest`, `RolledBackTest.soDoCommits…` and `SuccessionTest.aThirdDiskThatIsUp…`. `RolledBackTest.anOlderStateIsNotGranted`, whose cluster has one host, is expected to fail.
