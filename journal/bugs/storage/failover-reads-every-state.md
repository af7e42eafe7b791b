# A failover read the state of every object that was being released

Found by the core, storage and stress testers, all models, who each met it in their own way.

**How it showed.** One of three hosts was paused as 300 objects of 1 MiB were released, over many shards. Both others ran out of heap.
They had every one of those states on disk already.

The cause, the fix and its cost are those of [the burst of releases](../overload/release-burst-failover-oom.md).

**Test.** `LargeTailTest.membersThatHaveTheStatesAreNotSentThemAgain`, which also counts the bytes sent.
