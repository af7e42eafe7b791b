# The simulator's operator did not run a refused backup again

**How it showed.** One seed of 1,500, 700945 at b4113b57, failed with "the cut was not made; run this again".

**Cause.** A minute after the last fault, the leader took a host for slow and moved its primaries during a cut. The product refused the cut,
as [documented](../docs/backups.md), and nothing was lost. `Archivist` took for granted that no primary moves once the faults are healed.

**Fix.** On that refusal alone it waits 20 s and runs the backup once more. A second refusal fails the seed. The path `backup_run_again` counts these.

**What is left.** No fault was slowing that host ("47 ms, where others take 2 ms"). Why it seemed slow was not traced.

**Test.** That seed on that commit, with and without the change.
