# After waiting for a backup, an archiver took no base for minutes

**Found by** a model tester, on real hosts.

**How it showed.** A base waited 31 s for an interrupted backup. A later gap got no base, and a moment 35 s after it was refused.

**Cause.** `BaseTaker` rested for ten times as long as the last base took, with its waits. It also noted the archive's batches before the wait, so a gap that ended during it counted as after the base.

**Fix.** It makes one try at a cut, and looks at the archive again before the next. `Rest` counts at most a second between two pages, so a wait for a dark cluster in the middle of the reading is no work either.

**Cost.** A try comes every 3 s, not every half second.

**Test.** `RestTest`. The stale batches have no test of their own, since the wait is gone.
