# A rebuild can call a shard lost though the surviving rack has all its writes

**Open.** Found by the tester of the rebuild's fixes, a model, twice of two: 4 of 8 shards were lost, and only `give-up` was left. The loss is told, and no answer is older.

**How it shows.** A rack of two loses power, and objects are claimed meanwhile. One host is back first, and stands in for the other. Before it has been filled, the other racks are lost.

**Cause,** from reading. The substitute has the latest term. Its rack-mate fills it up to where the short-handed terms began. The rest holds only grants and releases, which a rebuild may forget,
but `Replica.slightGaps` lets no substitute forgo them.

No fix has been tried. A recovering shard could forgo any gap that lies wholly in short-handed terms, once every survivor has been asked.

**Test.** `SplitOverARackTest.alsoIfObjectsWereClaimedWhileItWasOff`, expected to fail.
