# After a rebuild and a give-up, an object came back as it was before its last move

**Found by** the core tester, a model, first in a storm of faults.

**How it showed.** Objects moved to jpn while their sender could not drop the states that it carried. They were saved or deleted there. jpn lost three racks of
four, was rebuilt, and gave its shards up. Half a minute later 8 of 12 were granted with the old state, where they should have been `LOST`.

**Cause.** A loss was known by the lack of a record. `Verification` filled that gap with a pointer back to the sender, and the sender then had its state collected.
The same pointer hid the lost shard's owners from `Salvage`.

**Fix.** `Verification` commits nothing at a seat that may have lost the name, if the candidate is blank or the latest record leads to that seat. And `Arrivals.install` refuses
any newer state at such a seat, whatever record it has. A claim already did.

**Cost.** None. After `--keep-older` such a state is [served, in the new era](keep-older-loses-arrival.md).

**Test.** `RebuildTest.aStateThatItsSenderStillCarriesDoesNotReplaceALostOne`.
