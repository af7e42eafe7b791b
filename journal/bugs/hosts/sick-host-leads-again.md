# With its other hosts drained, a sick host was given shards' lead twice a second

**Found by** the simulator, in seed 4, once other fixes had changed its course.

**How it showed.** Some shards changed their primary twice a second for good, and claims that needed them ended `UNKNOWN`.

**Cause.** The planner takes the lead from a sick host. Evening out the primaries ranked a sick host with a drained one, so where all members were one or the other it gave the lead back.

**Fix.** A sick host ranks below a drained one.

**Cost.** None.

**Test.** `SickAndDrainedTest`.
