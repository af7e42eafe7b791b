# A backup went on without a record that was given up while it read

**Found by** the tester of the operator's tools, a model, twice of two on real hosts.

**How it showed.** A backup waited at a record that was damaged on every replica. The operator gave it up, as the message said, and the object came back from its standbys. The backup exited 0 without it, and its restore deleted it.

**Cause.** A replica removes a record that is given up by itself, below the layer that keeps before-images. The shard still had the cut's mark, and was read again with the record gone.

**Fix.** The mark names the cut's configuration. A shard that has given anything up since answers no page and no look-up of that cut. The directory has no mark, so its reading goes by the era.

**Not taken.** Comparing eras at the host that reads, for every page. That host may hear of the give-up later than the shard does.

**Left.** A cut that a primary of 0.3.0 marked names no configuration. Records can be given up only once every host is upgraded, so that takes a backup which outlasts the upgrade.

**Cost.** One optional field. The backup fails, and must be run again.

**Test.** `BackupAcrossAGiveUpTest`, which fails without the shard's check. Its first form read the whole backup, which the [directory's check](backup-misses-moving-directory.md) already failed where the reading host had heard.
