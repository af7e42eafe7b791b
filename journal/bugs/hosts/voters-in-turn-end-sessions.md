# Voters that rebooted one at a time ended every session of a cut-off cluster

**Found by** a model tester, on real hosts. Of 13 hosts, three voters were each off for 5 s, 15 s apart. 0.4.0 kept its sessions.

**Cause.** In a fix for 0.4.1, restarts added up over the whole cut, against the voters of the last standing.

**Fix.** A voter that may vouch counts anew at each renewal of its lease. [`stale-host-vouches`](../ownership/stale-host-vouches.md) has the mechanism and its cost.

**Test.** `OneHostsFaultTest.soDoOwnersWhile…`.
