# One record that was damaged at a standby held up a dark cluster's handover

**Fixed for a damaged state, and open for a damaged key or head.** **Found by** a review of 0.4.0's tests, and then shown in the simulator.

**How it showed.** A copy was damaged on every replica of a standby, and its holder was retired while dark. The handover never finished, and `abandon` was refused, until the standby gave the record up.

**Cause.** An heir needs both standbys, since either may alone have the latest change. Only a holder took a damaged state back from others.

**Fix.** `StateRepair` mends a standby's copy too, from the other standby's if that is of the same change or a later one. It costs nothing until there is damage.

**What is left.** If the head is unreadable, or the other standby's copy is older, nothing shows that the latest acknowledged change survives. Finishing with that copy could serve an older state, so both runs are refused.
A record with no key may be a copy of anything, so it holds the sweep up even if it is not. Finding its key by its digest among other clusters' records was not built.
The way out is `config give-up`, which the refusal names.

**Tests.** `RuinBesideALossTest.aStandbysDamagedStateHoldsUpNoHandover`. `norDoesItsDamagedKey` is expected to fail.
`butTheOtherStandbysOlderStateIsNeverGranted` is its twin, in which only the damaged copy had the latest acknowledged save. So the review's fix, to finish with the other standby's copy, would lose that save.
There the shard's other objects are granted meanwhile.
