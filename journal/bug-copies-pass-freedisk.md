# Copies take a disk past a strict `freedisk` bound

**Fixed for a backup's before-images, and open for a new member's starting tail.** Found by the model that fixed [a bug beside it](bug-burst-passes-freedisk.md), by reading, and then shown in the simulator.

**How it showed.** A host had 24 MiB of room above its bound. During a backup, 40 states of 1 MiB were replaced by small ones at once, and it went 24 MiB under the bound.
A substitute with 30 MiB of room, joining under 60 saves of 1 MiB, goes 49 MiB under. By reading, the states that travel with grants to an incomplete member can do the same.

**Cause.** Each is charged to the primary's loan, but nothing was refused for it.

**Fix.** A before-image asks the loans as a save does. In a burst its change is `OVERLOADED`; with no room at all the backup fails, and the game goes on.

**Cost.** Only under a strict `freedisk` rule: near the bound a backup can fail, and a delete during one can be `OVERLOADED`.

**What is left.** A tail cannot be refused without stalling its shard. In the design so far, a new member keeps a state that does not fit as a damaged record, to be copied later, and objects until that entry has committed.
It must go on objecting after a restart, or the write would be acknowledged a copy short. A first version kept the substitute above its bound, but that duty has no test and no seeds were run, so it was not taken.

**Tests.** `DiskBurstTest.soDoesOneOfSmallSavesOverLargeStatesDuringABackup`, which was expected to fail, and `andSoDoesOneThatIsUnderWayWhenASubstituteJoins`, which is.
