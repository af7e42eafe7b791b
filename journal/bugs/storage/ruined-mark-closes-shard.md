# A ruined mark of a shard's own closed the whole shard

Found by the model that fixed [a bug beside it](ruined-head-closes-shard.md), by reading, and then shown in the simulator.

**How it showed.** The record that pins a shard's configuration was damaged on every replica. Once the hosts had restarted, all its objects were `UNAVAILABLE` until a `config give-up`, which ends every session of the cluster.
The mark of a backup's cut did the same.

**Cause.** A primary reads both before it serves anything.

**Fix.** Neither needs its old value. A cut whose mark cannot be read is dropped, so that backup fails. A pin is at most the group's latest version, so `RuinedPins` asks the joined clusters
whether this host has that one, and pins it. In the directory the same record says which of slot 0's lists are closed; with no earlier list unfinished, that is all but the current one.

**Not taken.** A second copy of each mark. It would lie in the same sector.

**What is left.** A retired cluster cannot ask the group, and slot 0 may be changing hands; there the way out is [still the give-up](../recovery/ruined-pin-needs-give-up.md). A primary that opened the shard before the damage serves on, but can pin no later version.
A ruined mark of a seat, of another slot or of a session refuses only the calls that read it.

**Cost.** One more read of a head when a shard opens. A damaged cut's mark fails its backup, even if another replica has it sound.

**Tests.** `RuinedRecordTest.aShardWhoseOwnMarkIsRuinedNeedsNoOperator`, each case of which fails without its part of the fix, and `inARetiredCluster…`.
