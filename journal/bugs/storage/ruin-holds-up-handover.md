# One record that was damaged at a standby held up a dark cluster's handover

**Fixed, but for a key or head that is still damaged when its holder goes dark.** **Found by** a review of 0.4.0's tests, and then shown in the simulator.

**How it showed.** A copy was damaged on every replica of a standby, and its holder was retired while dark. The handover never finished, and `abandon` was refused, until the standby gave the record up.

**Cause.** An heir needs both standbys, since either may alone have the latest change. Only a holder took a damaged state back from others.

**Fix.** `StateRepair` mends a standby's copy too, from the other standby's if that is of the same change or a later one. It costs nothing until there is damage.

A copy with no key or head is mended from its holder (`KeylessCopies`). The standby pages through the holder's names, finds the key by its digest, and takes the holder's record. A change commits there first, so that is no older.
Release 0.4.0 answers both requests. The first version left the shard unreadable if every replica had only been sent the ruin, since none had a page to cover it with. A replica now drops a ruin on reading a later record of its key.

**Cost.** While a shard has a keyless record that is no such copy, its primary lists that shard's names at each holder about once a minute.

**What is left.** If the holder goes dark first, nothing shows that the latest acknowledged change survives. Finishing with the other standby's copy could serve an older state, so both runs are refused.
Only the current list's keys are sought, so a ruin also stays if the standbys change first. The way out is `config give-up`, which the refusal names.

**Tests.** `RuinBesideALossTest.aStandbysDamagedStateHoldsUpNoHandover`, `norDoesItsDamagedKey` and the two after it. `norDoesOneThatTheHolderCouldNotMendInTime` is expected to fail.
`butTheOtherStandbysOlderStateIsNeverGranted` is its twin, in which only the damaged copy had the latest acknowledged save.
That twin used to pass for a wrong reason: the holder sent the copy again, which mended it, and the test's fault then dropped the heir's read.
