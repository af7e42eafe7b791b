# A backup's before-images take a disk past a strict `freedisk` bound

**Open.** Found by the model that fixed [a bug beside it](bug-burst-passes-freedisk.md), by reading, and then shown in the simulator.

**How it showed.** A host had 24 MiB of room above its bound. During a backup, 40 states of 1 MiB were replaced by small ones at once, and it went 24 MiB under the bound. Without the backup it stays above.

**Cause.** A before-image is charged to the primary's loan, but the save is not refused for it. The same holds for a new member's starting tail: a substitute with 30 MiB of room, joining under 60 saves of 1 MiB, went 49 MiB under its bound.
By reading, so it does for the states that travel with grants to an incomplete member.

**A design, not yet run.** `LiveHandle.preserve` asks the loans as a save does, so that a burst is `OVERLOADED`, and the backup fails if there is no room.
A tail cannot be refused without stalling its shard. So a new member keeps a state that does not fit as a damaged record, to be copied later, and objects until that entry has committed. It must go on objecting after a restart, or the write would be acknowledged a copy short.

**Tests.** `DiskBurstTest.soDoesOneOfSmallSavesOverLargeStatesDuringABackup` and `andSoDoesOneThatIsUnderWayWhenASubstituteJoins`, which are expected to fail.
