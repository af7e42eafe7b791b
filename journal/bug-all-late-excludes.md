# A network that is slow for all is taken for silent hosts

**Open.** Found by a model that was fixing [slow syncs](bug-slow-syncs-stop-saves.md), while it looked for a load that reaches the leader's guard against crowds. No fix was tried.

**How it shows.** All of 24 simulated hosts begin at once to send 250 ms late, under 200 mints a second. In 30 s the leader sets a host aside 30 times and excludes one 27 times, each because "it has stopped answering".
There were also 27 exclusions before the judge's fixes for slow disks. 0.3.0 gives 8. Why there are more now was not traced, nor how many calls fail.

**Cause, from reading.** `Hearings` gives a probe a fixed patience, 400 ms before excluding, and a round trip here takes 500. The guard against crowds leaves probes in force.
Probing some hosts that nobody accuses, and waiting as long as they take, might tell the cases apart.

**Test.** `BusyClusterTest.norWhenEveryHostSendsLate`, which is expected to fail.
