# In a cut-off cluster, a restarted host refused its owners' saves

**Found by** the configuration tester, a model. 9 of 40 owned objects could not be saved. If that host came to lead, every session ended.

**Cause.** Owners may save for the isolation limit after the last standing. A new process had never had standing, and a lease passed on only standing that was still running.

**Fix.** Such a process asks other hosts of its cluster when the last standing ended, and counts back from when it asked. Adding the time to the leader's lease
would not have helped a leader that had restarted itself, and a host cannot simply tell the leader, as a message may be held up for any length of time.

**Cost.** Two new messages, once the cluster runs 0.3.1. If every host restarts together nobody knows, and saves stay refused until the cluster is back in touch.

**Test.** `OneHostsFaultTest.hostsThatRestartInACutOffClusterSaveUntilItsIsolationLimitAndNoLonger`.
