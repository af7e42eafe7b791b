# A cluster that cannot place a class holds a rebuild up, if it is an heir or was rebuilt

**Open.** It is what [the fix for small clusters](bug-rebuild-waits-for-small-cluster.md) leaves. Objects of that class are `UNAVAILABLE` in the rebuilt cluster until the other can place it.

**Cause.** The small cluster's leader answers only for its own seat, and only if its map shows that the shard never had a term.

**No code has been tried.** For an inherited seat the leader would have to ask the earlier holders, who may have the object, and only a primary recalls from them.
After a rebuild its map may have forgotten a term, so it would have to ask every disk, and the class must not be one that may be older.

**Tests.** `UnopenedShardTest.norDoesOneWhose…` and `norOneWhose…`, expected to fail.
