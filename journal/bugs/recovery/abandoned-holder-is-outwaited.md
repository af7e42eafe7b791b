# An heir waited out the minute of a cluster that had been abandoned

**Found by** seeds 195, 5152 and 5559, in sweeps by two fixers, both models. It came with [the minute to save](../ownership/minute-to-save.md), and was in no release.

**How it showed.** `FULL_SERVICE`: 30 s after healing, a claim was still `UNAVAILABLE`, with "a keeper of this record was abandoned, or gave its shard up".

**Cause.** A cluster was retired alive, abandoned, and came back. It refuses recalls with those words. Its heir may read the standbys only once it has outwaited the owners,
which for a cluster retired alive takes 77 s and not 22. A host counts that from when it got the configuration, so a restart begins it again. In seed 195, a host of the heir
restarted 67 s before service was due.

**Fix.** `Parting.extraTime` is zero for an abandoned seat: the abandonment has outwaited every lease. At commit 7a7d0ee2 all three seeds fail, and with only that change all three pass.

**Wrong guess.** The first reading blamed a holder that had given its shard up. Such a holder is still waited for 77 s, as its owners may be live.

**Cost.** None.

**Test.** `MinuteToSaveTest.aClusterThatWasAbandonedIsNotWaitedForLonger`. Without the fix it fails with the seeds' message.
For a while it did not, since the other clusters could [end the wait early](../ownership/parting-wait-too-long.md). It now keeps those answers from the heir.
