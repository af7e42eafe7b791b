# A ruined key that replay meets first loses its whole shard

**Open.** Found by the model that fixed [a bug beside it](bug-ruined-head-closes-shard.md), by reading, and then shown in the simulator.

**How it showed.** Two bits of one key were flipped on three replicas while they were off. After the restart and a `config give-up`, the four sound objects of that shard were `LOST`.

**Cause.** A replay that meets the damage cannot tell whose frame it was, so it drops the replica. Here every replica does.

**Test.** `RuinedRecordTest.soTheyAreIfEveryReplicaRestartsBeforeItIsNoticed`, which is expected to fail.
