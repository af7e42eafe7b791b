# A shard whose disks were all put back grants an older state

**Found by** the models that first built it, who listed it as a limit.

**How it showed.** Every member of a shard was restarted from a copy of its disk. The state from before an acknowledged write was granted.

**Cause.** The controller knows terms, and no commits.

**Fix.** In part. A primary was chosen as soon as two disks had answered; every member that is up is waited for, so two rolled-back disks of three lose nothing while the third is there.

Each primary's host also tells the voters how far it has committed (`shard.terms.Receipts`): at once after a rest, and waiting for no answer. A disk that is
behind such a receipt counts as one without the shard, which is then lost. A receipt goes into the controller's log only once it has shown a disk up.

Each voter also writes its receipts to a file, 2 s after hearing one. In memory alone they were gone after a power cut, so a shard whose every member had lost its newest file and both marks served the older state.

## A whole cluster

Where the voters are put back too, another cluster can tell (`config.Rollbacks`). Each request for standing says how far the cluster has come, and a leader that is
behind what it once reported stops its cluster for a rebuild.

At first the request carried the end of the controller's log, and the other leader kept it in memory. That had four holes.

| Hole | Fix | Test |
|---|---|---|
| A save does not move the log | If the leader has heard a receipt, or the log has moved, it logs a **milestone** an eighth of a period before the next renewal. Logging it at the renewal would double the blind time, and waiting for it would let a slow disk cost the standing | `RolledBackTest.anOlderStateIsNotGranted…`, at eight points of a period |
| A restart does move it, so a put-back cluster soon passed what it had reported. The first test needed 20 sessions to show anything, which should have warned us. One more entry for each renewal would not have closed this | The request carries the last milestone's position, and none is logged before the cluster has had standing | `restartsWhileItIsCutOff…` |
| The other leader's restart or loss erased it, and a restore leaves plenty of time for one | It goes into that cluster's log, in the same entry as its own milestone. Such an entry does not count as work, or idle clusters would answer each other for ever | `theOtherClusterRemembers…`, `MilestoneCostTest` |
| Only grants need standing. Before its first answer, a put-back cluster sent the older state to any cluster that claimed it. One that had heard of its retirement never asked at all, and handed every older state to its heir (6 of 6 runs) | A host that knows of no standing serves no record until half of the joined clusters have answered its report. A retired cluster's leader reports too. Refusing only the requests that come in, which we tried first, left 3 of 6: a retired cluster sends its records unasked | `PutBackAmongOthersTest` |

Trying to break that on real hosts found three more.

| Hole | Fix | Test |
|---|---|---|
| A retired cluster reported only at a cold start, but its owners have a minute to save. One was put back 8 s after such a save, and its heir granted the older state | Its leader reports at every renewal, and logs milestones while any other cluster is joined. At first those reports counted as requests for standing, which held up a rebuild of the retired cluster (`MinuteToSaveTest`), so they name no version | `PutBackAmongOthersTest.anOwnersLastSave…` |
| Half of three clusters is one other. That one, 4 ms away, had been down during the save. The older state was shown until the one 300 ms away had answered | After a cold start, standing waits until every report has been answered or has failed, and none may object. That adds about 2 s to a cold start while a cluster is dark. Demanding both answers would stop such a cluster altogether | `aNearCluster…`, `aDarkCluster…` |
| Of a lone cluster's four snapshots, a voter's was 3 s later. Its receipts made 2 of 8 shards lost, through `--gather` and `--keep-older`. The runbook ended in giving up 8 of 32 objects that had not changed since before any snapshot | `--keep-older` waives the receipts, as only the operator knows that older states are wanted. The shard then forgets its last term, as after any rollback, and its class counts as kept, so a name that it lacks is `LOST`. The word holds for that rebuild alone. At first the runbook deleted the receipts' file, which let such a name pass for a new one. Having a rebuild doubt everything once a receipt has shown a disk up would close a large cluster for one shard. | `RolledBackShardTest.snapshotsOfSeveralMoments…` |

The check itself left no way out for the last cluster of a group of three or more. After a restart it could never be exported, which 0.3.1 allowed, and `--current` was refused.
That word now ends the check in a group of any size, though it gives no standing there (`theLastClusterLeft…`). Letting exports pass unchecked would have shown older states with no word from anyone.

## What is left

If every cluster that had heard is out of reach at the cold start, one that missed the work gives standing. On real hosts the older state was then granted, and the witness's return did not show it up,
as new milestones had passed the one that it remembered. Clusters could narrow that by passing on each other's milestones.

In one run a cluster is idle, loses power and restarts. In another it takes a write, and every host restarts from a copy made
just before. All disks are the same in both. So it goes unnoticed if no other cluster had heard: in a lone cluster, in one that was cut off from the snapshot to the end, and for the last 3 s.

| Option, reasoned about and not built | Why not |
|---|---|
| An operator's word after every cold start | It ends all of that, but every power cut would wait for a person. It is asked for only [in a group of two with the other dark](K7-restored-disk-reverts.md). Whoever puts disks back knows it, and has [a runbook](../../../docs/recovery.md#putting-disks-back) |
| A record of each commit outside the cluster, before the answer | A round trip between regions for each save, which is what `survive: rack` is chosen to avoid |
| For `survive: cluster`, asking the standby | Each first grant after a restart would pay that round trip |
| Receipts in the controller's log | Every shard's progress would go to every host |

## Cost

| In steady operation | Busy | Idle |
|---|---|---|
| Entries in each cluster's log | One for each renewal: 28 to 31 a minute, both with 3 hosts saving one object and with 24 saving 100 (`MilestoneCostTest`, simulated). A lone cluster logs none | 0 |
| Their size | About 15 bytes, and 20 for each other cluster that worked | |
| Syncs on each voter, of which there are five at most | Those of that entry, and one replacement of the receipts' file every 2 s. It has about 15 bytes for each shard that has committed | 0 |
| Syncs on other hosts, and waits in a save | 0 | 0 |

Like any entry, a milestone is pushed to every host. A busy host sends each voter four messages a second, and fewer from 25 hosts on.
A choice by disk waits for the slowest member that is up. A cluster request that reaches a host before its first standing waits for a round trip between regions, once.

**Other tests.** `RolledBackShardTest`, `RolledBackTest.soDoCommits…` and `SuccessionTest.aThirdDiskThatIsUp…`.

## A snapshot from a cluster's first seconds

Before its first milestone a cluster reports the end of its log, which is all that it can report while a host runs 0.3.1. A snapshot from then had no milestone, so its restart alone moved its report past
the milestone that the others remembered. On real hosts the older state was granted in three runs of three.

A milestone is now reported as its position plus 2^62, so no log's end reaches it. Reporting zero until the first one would not do: a cluster that has just been upgraded would be behind its own earlier reports.
The test is `RolledBackTest.norDoesASnapshotFromBeforeItsFirstMilestone`.
