# After a rebuild, nothing is granted until the lost racks are replaced

**Open.** Found by a model that compared the tests with their earlier form. Release 0.3.0 granted and read objects from the last rack, and refused only writes.

**Cause.** Since [survivors are no longer believed](bug-recover-two-owners.md), each object is first handed over to the cluster's new seat. That is a whole record, and
so needs the class's rules to be met. `LastRackTest` was changed to start replacements first.

**No code has been tried.** The handover could commit short-handed, since the sweep secures each record before the old one goes. But a second rebuild could then
forget it, and inherit the old record again at the same generation, which repeats epochs. And whole records on too few replicas are now refused wherever they are found.

**Test.** `LastRackTest.andCanBeReadBeforeAnyHostIsReplaced`, which is the earlier demand, and is expected to fail.
