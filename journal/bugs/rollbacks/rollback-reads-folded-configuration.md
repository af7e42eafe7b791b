# After an allowed rollback, a host said that objects did not exist

**Found by** one of several model testers who each met this kind of bug. A host of a retired cluster was upgraded, heard of a change, and went back to 0.2.0. `object show` there was `NOT_FOUND`.

**Cause.** It had stored the configuration with folded chains, which 0.2.0 overlooks.

**Fix.** The file is spelled out for the oldest release that the host's cluster may run, like the messages and the controller's log.

**Cost.** A larger file until the cluster is upgraded.

**Test.** `ReleasesTest.anOldHostOfASpareIsSentTheChainsOfRetiredSeatsSpelledOut`.
