# A ruined key that replay met first lost its whole shard

Found by the model that fixed [a bug beside it](ruined-head-closes-shard.md), by reading, and then shown in the simulator.

**How it showed.** Two bits of one key were flipped on three replicas while they were off. After the restart and a `config give-up`, the four sound objects of that shard were `LOST`.

**Cause.** A replay that met the damage could not tell whose frame it was, so it dropped the replica. Here every replica did.

**Fix.** What a frame is about is now kept apart from it too. The `Ledger` lists each append, copy and change of metadata in a later page of the log, by the next sync that reaches one, or within a second in its own.
Replay takes the line in place of the frame, which leaves the same damaged row that the scrub would have. A shard's last change is often the ruined one, and no frame says that it committed, so the ledger does.
The lines are in the bodies of roll calls, which earlier releases do not read.

| Not taken | Why |
|---|---|
| Correct more bits | It fits the test, and a lost sector is as likely |
| Keep the replica without knowing the key | Any record could be the outdated one |
| Write each front twice | It nearly doubles the log of small changes |
| Commit a ruined entry of the tail | If one disk alone had it, an unacknowledged write would cost the acknowledged state |

**What was left**, until echoes. A replica was [still dropped](ruined-frame-loses-shard.md) if the ruined frame is its latest metadata, part of a checkpoint, an entry that it did not know to have committed, or was written by an earlier release.
So the shard is lost if that holds on every replica. A primary notes a commit within a second, and meanwhile the mark's copy and the parity cover the last write.

**Cost.** About 35 bytes of log for each change, 15 for each vouching and 56 for each sync that reaches a new page, which compaction frees. No more syncs under load; an idle host may write one more roll call after a commit.
A restart that meets damage reads up to 8 MiB more for each damaged segment. Throughput was not measured.

**Tests.** `RuinedRecordTest.soTheyAreIfEveryReplicaRestartsBeforeItIsNoticed`, which was expected to fail, and `LedgerTest`. With replay deaf to the ledger's lines, all six of its cases that keep a ruined replica fail.
