# A new primary refused the calls that it had been holding

**Found by** a model that [traced a lost rack](../../lost-rack.md) on real hosts.

**How it showed.** Calls got `UNAVAILABLE`, "its primary waits for its replicas", two or three times in a row from the shard's new primary. Each time the client backed off, and its third try went round by another host.

**Cause.** Calls were held only while the map had a next term. But a primary serves only once the last one's tail has committed, which takes a vouch and a sync after the term has opened: 10 to 200 ms under load.
No new route follows, so nothing woke the clients.

**Fix.** `FailoverWaits` holds a shard's calls until this host serves it. A primary that must first fetch records still refuses at once.

**Cost.** If the members stop answering just after the term opens, a call is refused after a second, and not at once.

**Test.** `RoutePushTest.aNewPrimaryRefusesNoCallWhileItCommitsWhatTheLastOneLeft`. In a crowded lab 5,938 slow calls had that refusal in three failovers. Afterwards 33 had it in four, as the hold of a second ran out, and none in two later runs.
