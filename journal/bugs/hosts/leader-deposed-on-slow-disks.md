# On very slow disks a new leader resigned, or none was elected

**Found by** `ElectionTest.electsALeaderOnVerySlowDisks`, once other fixes had shifted its timing. With syncs of 0.6 s, some seeds then had no leader after a minute.

**Cause.** A voter's message waits for its sender's sync under way, and for the next. The leader allowed for that at the voter, but not for its own
heartbeat, and allowed nothing until its first entry had committed. The voters allowed nothing at all.

**Fix.** A voter allows for two of its usual syncs, and a leader for four, from its election on.

**Cost.** A silent leader is replaced two syncs later: about a millisecond on a sound disk.

**Test.** `ElectionTest.aNewLeaderOnVerySlowDisksKeepsItsOfficeWhateverTheTiming`, over 600 seeds.

**A second cause** failed about one seed in 1,000, so that test failed after every other shift in timing. A candidate's timer ran while its own
request still waited for the disk, and a timer left from an earlier term ended a later election. Candidates raised their terms several times in one sync, and deposed
a leader that had just won. A timer now starts once the request has left, and belongs to its term. None of 18,000 seeds then failed.
