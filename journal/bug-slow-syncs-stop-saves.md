# Disks that take over a second to sync stop every save

**Open.** Found by the tester of the write path's fixes, a model, twice of two, with every disk slowed and 32 writers. At 700 ms some saves ended `UNKNOWN`. At 1.2 s none succeeded, where all do on 0.3.0.

**Cause.** It comes of the [second mark](bug-K2-last-write-past-parity.md) and of [vouching](bug-rebuild-revives-dropped-write.md). Each step also waits for the sync that is under way, so a lone save took four sync times,
and one among 32 five or six, where 0.3.0 took two. Which time limit that passes first was not traced.

**Tried.** The tester's guess was that `Primary.tick` counts no vouch as progress. Counting syncs and vouches there left nearly all of the test's saves failing, and was taken back.
The earlier fixes stay, as their bugs undid writes.

**Test.** `SlowReplicasTest.savesGoOnThoughEverySyncTakesOverASecond`, expected to fail.
