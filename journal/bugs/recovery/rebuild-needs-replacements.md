# After a rebuild, nothing was granted until the lost racks were replaced

**Found by** a model that compared the tests with their earlier form. Release 0.3.0 granted and read objects from the last rack, and refused only writes.

**Cause.** Since [survivors are no longer believed](recover-two-owners.md), each object is first handed over to the cluster's new seat. That takes two whole records, and
so needed the class's rules to be met. And the emptied directory could not open on a single host.

**Fix.** Both records only repeat what the same shard has already. For a claim they commit on the members that there are (`ServedShard.asCopy`). The old record stays until the sweep has
secured the new, and the carried state until it has been collected. Both of those still need the rules. A cluster's only host may start a shard by itself.

**What that opened.** A second rebuild can forget those records, inherit the old one again, and repeat an epoch. So a record is raised by two more generations for each further rebuild that it has been through.
A tester asked why a departure that was never made is not raised too. Its next grant follows an arrival on the full number of replicas, which no rebuild forgets (`RebuildTest.norDoesOneThatForgetsADeparture…`).

**Tests that showed nothing.** Dropping the sweep's messages does not hold it up, as the heir is the same primary. The replacements have to be in one rack.

**Cost.** One more commit for such a claim. A name that is new, or was deleted, still needs the rules to be met.

**Tests.** `LastRackTest.andCanBeReadBeforeAnyHostIsReplaced`, `RebuildTest.objectsAreGrantedBefore…` and `aSecondRebuildThatForgets…`.
