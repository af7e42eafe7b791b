# No session opened for 15 s, once, after voters were paused

**Not reproduced. Seen by** a model tester, on real hosts of a crowded machine. The hosts' logs were not kept.

**How it showed.** Two voters of three were paused for 4 s, again and again. Around the fourth time, opening a session ended in "the cluster's controller does not answer" for 15 s.

| Tried | Outcome |
|---|---|
| The tester's script, five times | No stall in 30 pauses |
| 100 pauses of 2.5 to 5.5 s on real hosts, under a burst of claims, 33 of them with a leader that had just stalled | A session opened within about a second of each |
| About 17,000 pauses in the simulator | No session took over 5 s |
| Reading MicroRaft's pre-votes, and the queues of commands | No state was found that lasts |

**A guess.** The hosts shared a disk, and a sync that hangs on all voters would give this answer. Nothing shows that one did.

**Test.** None.
