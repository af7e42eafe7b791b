# After a long cut, objects that were moving took no looks, posts or letters

**Found by** a model tester, on real hosts of 0.4.0.

**How it showed.** Minutes after a cut of 200 s had healed, 5 of 40 objects still refused a look. A claim cured them.

**Cause.** `LooseEnds` gave a move up after five tries, and only the hourly sweep found it again. The `Finder` refused an object that lay between two seats.

**Fix.** A move is tried until it ends. If room is short it gives up its place, and its shard is swept again. A step that meets such a move ends it first.

Trying on was built first, alone. It leaves the object out of reach for 35 s after the cut, and after a failover for a sweep and a minute. The second part bounds that, whatever the shard's size.
It costs two round trips, for a step that was refused before.

**Tests.** `LongWaitsTest.aMoveThatWasCutOffForMinutesEndsByItself` and `andAtOnceForALookOrAPost`.
