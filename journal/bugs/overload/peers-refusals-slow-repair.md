# Repair crawled on hosts that had time for it

**Found by** [a run of 200 hosts](../../where-the-time-goes.md#background-work-is-paced-and-some-is-done-twice), in which no repair ended under load. A model traced it on five hosts, two of them robbed of 25 and 15% of their time.

**How it showed.** A repair took five to twelve times as long for each replica as with no load, while a third of the cores idled.

**Cause.** Its share halves in any 200 ms with a sign of strain. Such signs were also a refusal on behalf of a slow follower, changes that waited for one, and the queue behind each stall.

**Fix.** Strain is a queue that has stood for 100 ms of this thread's own turns, a refusal for such a queue, or a long wait at this host's own disk. A turn counts for at most 25 ms of that.

**Cost.** Clients feel the repair more, for a shorter time: see [the figures](../../signals-of-load.md#strain). A host that really is full still gives repair only its least share.

**Tests.** In `WorkSchedulerTest`: `aRepairKeepsItsQuarterWhileCallsWaitForASlowFollowerAndAreRefusedForIt`, `aRepairKeepsItsQuarterOnAHostWhoseQueuesComeOnlyOfStalls` and `aRepairGivesWayWhileCallsWaitForThisHostsOwnDisk`.
