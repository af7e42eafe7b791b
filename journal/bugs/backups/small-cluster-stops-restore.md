# Beside a class that a cluster cannot place, hosts could not be stopped or drained, and no backup restored

**Found by** the tester of the rebuild's fixes, a model, three times of three on real hosts. The model that fixed it found the drain after a backup.

**Cause.** Such a class's shards are [vacant](small-cluster-stops-backups.md): they have empty replicas on any hosts, so that backups and handovers can ask them. Little else knew of that.

| What | Why | Fix |
|---|---|---|
| `safe-to-stop` said no, and `drain` said "stalled" | They took them for shards that would stop saving | They pass them over |
| A restore did not begin | It asks every shard of its classes whether it can save | The command says where it will put objects. A vacant shard elsewhere is not asked |
| A drain never ended after a backup | The backup's mark had to be copied, and each host turned that away by the class's rules | The copy is judged as the directory's would be |
| Nor after a rebuild | The planner dropped the mark, as the controller may have forgotten that the rules were met | The mark stays, but counts only once the disks have shown no term that the controller forgot |

**Not taken.** Passing over every vacant shard. A restore that does have something for one would then close the group and wait.

**Wrong guess.** Keeping the mark was thought to be enough for the drain. Its test still failed, which showed the copy's refusal.

**A limit.** A restore is still refused, with the group unchanged, if that cluster is another's heir or both of its standbys are such: the class could not be saved there. A rebuilt one is only its own heir, and no longer counts.
It was also refused if the backup had losses, since a lost name's tombstone belongs at its first home. That was [fixed later](restore-needs-every-cluster.md).

**Cost.** Three optional fields, and one in the command's private request. A refused `create` can make such a cluster a name's first home. If another group's backup had that name, the restore
closed the group before it waited for the class's rules (by reading). [It now asks first](due-time-strands-mixed-restore.md).

**Tests.** `UnopenedShardTest`: `itKeepsNoHostFromStopping`, `itHoldsNoRestoreUp`, `norFromBeingDrainedAfterABackup` and `norAfterARebuild` failed before. `norIfTheBackupHasLosses` passes since the later fix.
