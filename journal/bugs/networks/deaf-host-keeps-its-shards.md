# A host that could not hear its leader kept its shards, and refused every claim on them

**Found by** the core tester, a model, with a one-way cut from the leader to a host of its own rack.

**Cause.** The host's beats still arrived, and the leader took them for life. It got no lease and no new map, but answered its replication peers, so nobody complained.

**Fix.** A beat says when its sender has heard no leader for 3 s, plus its grace. The leader does not count such a beat, so the host is marked down, and is admitted again only once it answers a query.

**Cost.** One optional field, which older leaders ignore.

**Test.** `OneHostsFaultTest.aHostThatCannotHearItsLeaderGivesUpItsShardsAndGetsThemBack`.
