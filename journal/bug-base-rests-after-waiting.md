# After waiting for a backup, an archiver takes no base for minutes

**Open.** **Found by** a model tester, on real hosts of 0.4.0 and 0.4.1.

**How it showed.** A base waited 31 s for an interrupted backup. A later gap got no base, and a moment 35 s after it was refused.

**Cause,** by reading. `BaseTaker` rests for ten times as long as the last base took, and counts the wait.

No fix has been tried, and it has no test yet.
