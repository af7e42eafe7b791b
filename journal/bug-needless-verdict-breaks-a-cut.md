# A host is set aside with no fault, and a backup's cut is refused

**Open.** One seed of the 1,500 from 700001, 700945 at b4113b57, fails with "the cut was not made; run this again".

**Cause, as far as it is known.** A minute after the last fault, the leader took a host for slow ("47 ms, where others take 2 ms") and moved its primaries during a cut.
The cut was refused, as [documented](../docs/backups.md), and nothing was lost. No fault was slowing that host, and why it seemed slow is not traced.
It may be [the known haste of the judge](bug-busy-spell-sets-aside.md), or come of [judging a host sooner](tests-on-other-seeds.md).

**Tried, and taken back.** With a simulated operator who waits 20 s and runs the backup once more, the seed passes. But that would hide every such verdict from
the seeds, and the verdict is the fault.
