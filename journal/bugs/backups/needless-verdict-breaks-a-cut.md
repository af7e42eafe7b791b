# A verdict that seemed needless broke a backup's cut

**Fixed.** Seed 700945 at b4113b57 failed with "the cut was not made; run this again". A minute after the last fault, the leader had taken a host for slow
("47 ms, where others take 2 ms") and moved its primaries during a cut.

**A wrong guess.** No fault was slowing that host, so the verdict was put down to [the judge's haste](../hosts/busy-spell-sets-aside.md). It was right.
The seed gives its first hosts disks of 16 ms, and the hosts that its operator adds later have the usual 0.4 ms. With `--trace=trace`, the same batch is answered in 1 ms by h7 and h8,
and in 47 ms by h1 and h2. The cluster was nearly idle, so the cut's own marks were the first evidence in half a minute. That is why the two met.

**Cause.** A cut failed at any change of primary, and primaries move in a sound cluster too: after a verdict, a start, or for balance.

| Option | |
|---|---|
| The simulated operator runs the backup again | Tried and taken back: it mends the test, and leaves real operators a nightly job that fails |
| Hold moves back during a cut | A second mechanism between the backup and the planner, which does nothing for a failover |
| **The backup makes its cut again** | Kept: a second later, three times at most. Not if the pause ran out, since that would only pause writes in vain again |

**Cost.** Writes can pause up to three times for one backup, each for under half a second.

**Test.** `BackupTest.aCutThatMeetsAChangeOfPrimaryIsMadeAgain`.
