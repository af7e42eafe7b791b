# A standby's give-up of one record stopped a retired cluster's last saves

**Found by** a review of 0.4.0's known issues. Its test was expected to fail.

**How it showed.** The only standby gave up a damaged record, and the retired cluster's owners could save nothing in that shard.

**Cause.** A standby that may have forgotten a seal must confirm no copy, and any give-up in the shard counted as that.

**Fix.** It goes by [the verdict for the id](../../missing-record-verdict.md). It still refuses if it gave up the seat's mark, a record with no digest, or this very id's copy.
Asking only about the mark would be unsafe: with the copy gone, a late and older one would be kept and believed. Parcels still go by the shard, since no owner waits for one.

**Cost.** A few hashes for each copy, only in a class of which the standby has given something up.

**Test.** `RuinAtAnHeirTest.theRetiredClustersOwnersGoOnSaving`.
