# Hosts that stalled for 1.2 s saved next to nothing

**Found by** the tester of the write path's fixes, a model. It was never released.

**How it showed.** Three hosts each stalled for 1.2 s at a time, out of step. Of 24 owners on the Python client, 18 and 20 had a save end `UNKNOWN` after 15 s. On 0.3.0 none did.

**Cause.** Each round trip then costs a stall, and a save took four in a row: the [countersignature](../recovery/give-up-relies-on-clocks.md), the record, the vouching, and the word that it has committed.
The first should run beside the others. But a host asked first once its last signature was 1 s old, which there it always is. The median save took 5.9 s in the simulator, where the Java client gives an attempt 5 s and the Python client 2 s.

The clients also dropped late answers, which another fix had ended by then. With that fix no save failed in the simulator, so the two shares in the tester's count are not known.

**Fix.** A host that is short of CPU asks first only if its last round was not signed. It also repeats a round for its grace longer. The median is now 4.65 s in the simulator, and 4.6 to 4.7 s on real hosts, where 0 of 24 owners failed.
What must be signed, and when it must have been asked, is as before.

**Wrong guesses.** That a round dropped answers after 1 s: each call between hosts has its grace already. And that this kept [the starved rack's test](starved-rack-evicts.md) failing: it still fails.

**Not taken.** Adding the grace to the signature's age. An owner that saves seldom would still pay the extra round.

**Failed attempt.** A host that had never asked counted as signed. `LostShardsTest.soDoThoseWhoseClocksStoodStill` then got `UNKNOWN` for `UNAVAILABLE`.

**Left.** The commit's own three round trips.

**Cost.** A host that is short of CPU and has just been cut from the voters answers `UNKNOWN` until a round has failed, where it answered `UNAVAILABLE` after a second. That round may last 4 s longer.

**Test.** `StallingSavesTest`. Three of its four cases failed before, by their median.
