# A voter that restarts beside a lost link does not vote again

**Found by** a model tester, on real hosts. 0.4.0 has it too.

**How it showed.** Of three hosts, the two followers lost their link, and were restarted in turn. With all three up, the cluster had no leader until the link was back.
One restart already does harm: half a minute after it, 33 logins of 64 were refused as "most of the controller's voters do not vouch for this host".

**Cause.** A restarted voter must hear both others before it votes, since its disk may have been put back. The controller's messages took no [bypass](one-link-stops-all-saves.md).

**A first attempt, which was not merged.** In [the patch](../../../experiments/rejoining-by-bypass/README.md), `Bypasses` also covered `VoterQuestion` and `VoterAnswer`, and `Consensus` reported voters that were silent for two rounds.
The test below and the simulator's other tests of the controller passed. It had no run on seeds or real hosts, and it touches every restart.
A bypass is chosen from the roster, which a restarted host may not have while there is no leader.

**Fix.** The same two messages take a bypass, as part of [judging paths](../../judging-paths.md). A restarted voter with no leader chooses its ways from the roster that its own log ends with.

**Cost.** It reads that roster once, if some call goes unanswered before it has a leader. A voter that stays silent is probed while the restart waits for it.

**Tests.** `LostRouteTest.bothEndsCanBeRestartedInTurn` and `BrokenPathTest.aClusterWithALostPathReopensAfterAllItsHostsHaveRestarted`.
