# The repeat of an update or post was acknowledged on replicas that break a strict rule

**Found by** a model tester, on real hosts of 0.5.0. Calls that were under way as a strict rule took effect ended `UNKNOWN`, and their repeats succeeded while the shard refused every other save. A test then showed that a sender also dropped its letter on such a repeat's word.

**Cause.** A change that meets the new rule commits, but does not count. An owner's repeat goes through `SeatRecord.saveAgain`. A step that found its work done only confirmed the primary.

**Fix.** Every step but a question goes through `saveAgain` if it changes nothing: posts, updates, bookings, deliveries and decisions. `Reception` says so in one place. A look, a verdict and the like acknowledge nothing, and are still answered, or one shard's rules would hold up objects in others.

The first draft marked the repeat in each step. That would also have saved a tombstone again when a courier or a restore applied a part that was gone.

**Cost.** None on a sound shard. While one cannot save, these repeats are refused as first tries are.

**Test.** `RepeatsUnderABrokenRuleTest`.
