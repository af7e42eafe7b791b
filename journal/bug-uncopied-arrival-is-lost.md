# A rebuilt sender drops an object for a copy that nobody takes over

**Open.** Found by a seed, 760935, which fails alike at c684bcc3. It was not tried on real hosts. The code at fault is in 0.4.0 too, where it was not run.

**How it showed.** After a disaster and many changes of membership, a `survive: cluster` object was `UNAVAILABLE` for good, as "on its way between clusters". Two seats pointed at each other, and the state was gone. Nothing said `LOST`.

**Cause.**

1. A cluster with one rack away sent the object to another, and went on carrying the state. The receiver granted it, which is allowed before a standby has it. Its only standby was the sender, which could not save.
2. The receiver was retired, with the sender as its heir. The sender was then rebuilt from the rack that had missed the move.
3. It verified its own record. The survey showed the receiver's copy, as a candidate that nobody had inherited. So it committed an inferred pointer, which carries nothing, in the place of its state.
4. The receiver's standby finished the receiver's list, having no copy. That is allowed, as the arrival was never committed. The receiver then dropped its record.
5. The receiver's seat was blank, and became a pointer back.

Had the heir taken the receiver's record before step 4, nothing would have been lost. In [a related bug](bug-pointer-outdates-its-object.md), the uncommitted copy was of the object's own seat, so an earlier list still had the state.

The seed says `--unchanged` although the configuration changed while the rack was away. That is not the cause: in the test the word is true. With `--keep-older` in its place, one run of an earlier form of the test kept the object.

| Option | Outcome |
|---|---|
| In `Verification.verdict`, let the pointer carry the candidate's state if the later record is `HELD`, `unconfirmed`, and has the candidate's version and stamp. It has that record's generation, and is not marked as inferred | Built. Both tests and the seed passed, and nothing else was run. Not kept, for want of time to check it: a carried state is what `Salvage` and a second rebuild go on from, so a mistake would serve an old state. It also needs a minted id's trail and the fence of posts, and does nothing for a tombstone |
| Have a candidate inherited before a verdict rests on it | Not built. Each seat's verification asks every other, so they would wait for each other |
| Ignore a candidate that is `unconfirmed` | Not built. A standby may have it all the same, and the object would then live twice |

**Tests.** `UncopiedArrivalTest.andIfTheStandbysFinishTheListFirst` is expected to fail. `itIsKeptIfItsHolderHandsItOver` is the same story without step 4.
