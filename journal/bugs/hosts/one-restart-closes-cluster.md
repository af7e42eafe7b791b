# One restarted voter kept its cluster closed beside a dark one

**Found by** a model tester, on real hosts. In a group of two, one of two hosts was off for longer than a standing, and was then elected. Nothing was granted, and `--current` was refused.

**Cause.** In a fix for 0.4.1, only the leader's own `Continuity` counted, and a new process has none.

**Fix.** A voter that ran on vouches to the leader. [`stale-host-vouches`](../ownership/stale-host-vouches.md) has the mechanism and its cost.

**Test.** `ColdStartTest.soTheyDoUnder…`.
