# A voter that restarts beside a lost link does not vote again

**Open. Found by** a model tester, on real hosts. 0.4.0 has it too.

**How it showed.** Of three hosts, the two followers lost their link, and were restarted in turn. With all three up, the cluster had no leader until the link was back.
One restart already does harm: half a minute after it, 33 logins of 64 were refused as "most of the controller's voters do not vouch for this host".

**Cause.** A restarted voter must hear both others before it votes, since its disk may have been put back. The controller's messages take no [bypass](bug-one-link-stops-all-saves.md).

**Not tried.** Its question and the answers could take one. A bypass is chosen from the roster, though, which a restarted host may not have yet.

**Test.** `LostRouteTest.bothEndsCanBeRestartedInTurn`, which is expected to fail.
