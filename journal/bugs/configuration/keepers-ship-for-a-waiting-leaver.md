# All keepers shipped a slot whose leaver had only waited its turn

**Found by** the [run at full size](../../where-the-time-goes.md), in which a cluster shipped 75 million entries for a share of 33, and then by reading.

**Cause.** The keepers that stay help a leaver that has shown no headway for a minute, counted from the change. One that waits for an earlier change of the slot shows none. So all five shipped from the moment that its turn came.

**Fix.** Each host counts the minute from when it saw that turn come.

**Cost.** A leaver that is stuck behind an earlier change is helped up to a minute later. A dark one still is at once.

**Test.** `ShippingTest.aLeaverThatHasOnlyWaitedForAnEarlierChangeIsNotTakenToBeStuck`. The case was not run again on real hosts.
