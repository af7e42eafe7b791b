# A bypass stayed on a host that was set aside

**Found by** a model tester, on real hosts.

**How it showed.** The third host of [a bypass](one-link-stops-all-saves.md) turned 120 ms late and was set aside. The p90 of saves stayed at 376 ms, where it had been 69.

**Cause.** The present way was kept for as long as it answered within a second.

**Fix.** A host that is set aside is taken only if no other answers. The p90 was then 25 ms.

**Not taken.** Choosing the quickest at each review. Every change of way reorders batches.

**Cost.** Up to three more probes in a review, while hosts are set aside.

**Test.** `LostRouteTest.aBypassLeavesAHostThatIsSetAside`.
