# A put-back cluster was believed while its witness was away, and afterwards

**Found by** a review of the project's records. Both cases were then shown in the simulator.

**How it showed.** Only cluster b had heard of c's last work. With b dark, c started from older disks and granted. When b returned, nothing was noticed.

**Cause.** A cluster kept what it heard to itself. And milestones were compared by position alone, so new ones passed the one that b remembered.

**Fix.** Each request for standing carries the furthest milestone that its sender knows of every other cluster.
Each milestone names its **run**: an id shared by all that one leader logs in a row. A cluster keeps where each of its last 128 runs ended, and a witness the furthest milestone of eight.
A remembered milestone that lies past its run's end, or in an unknown run, stops the cluster.

| Option | Why not |
|---|---|
| Wait for every cluster's answer | One dark cluster would keep another from reopening |
| Number milestones by the wall clock | A wrong clock would hide it |
| Let the witness keep only the furthest | The first report of the new history would erase the evidence, and its answer may be lost |

**Cost.** About 30 bytes in a request for each other cluster. Runs are logged once a cluster's hosts all run 0.4.1.

**What is left.** A lone cluster, and work that no cluster in reach has heard of: [both look like a power cut](K6-rolled-back-disks.md#what-is-left). Older states are granted until the witness returns.

**Tests.** `PutBackAmongOthersTest.aClusterThatMissedTheSave…` and `theOnlyWitness…`, which also runs without the put-back.

## In 0.5.0

What was left above fell to [one rule for cold starts](../../cold-starts.md). A lone cluster waits, and so does one whose witness is dark. A put-back with no reboot shows by itself. `RolledBackTest.anOlderStateIsNotGranted` passes unchanged.
