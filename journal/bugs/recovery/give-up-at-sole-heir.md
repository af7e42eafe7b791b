# An heir that gave up one damaged record wrote off what it had yet to take

**Found by** the operator tester, a model, twice of two. It was never released.

**How it showed.** A group went from two clusters to one. The heir gave up an unrelated damaged record, for "up to 1" object, while the retired cluster still had 50 escrows. All 50 became `LOST`.

**Cause.** The heir's list had no standbys, so it was written off for every name of that shard that it lacked: any might have been the ruined record, read from a standby and changed. Standbys keep no note of
that, so no earlier list was believed. [Reading what is left of the shard](../storage/one-record-writes-off-its-shard.md) does not help, as the name was never there.

**Fix.** The index knows a digest of each damaged record's key. The primary reports those, and the give-up records them. A holder that lacks a name is believed if no digest is that record's, or that of the mark
which stands for forgotten ids (`Losses.isSpared`).

| Not taken | Why |
|---|---|
| Believe the earlier holder if its object is still owned | It may have been dark and outwaited meanwhile |
| Ask the standbys whether they were sealed | Their own sweep seals them, and the seal may be the ruined record |
| Refuse the give-up until the handover is done | The ruined record may be what holds that up |

**What is left.** Past 256 records in one change, the further shards had no digests, and were [doubted whole](../storage/many-ruins-doubt-whole-shards.md) until 0.4.0.
A retired cluster's owners cannot save in that shard if the heir was their only standby: the ruined record may have been its seal. That was [fixed later](give-up-stops-last-saves.md).

**Cost.** About 40 bytes of configuration for each record that is given up. Three optional fields.

**Tests.** `RuinAtAnHeirTest`. Its first case fails with no digests. The second guards the record that was changed.
