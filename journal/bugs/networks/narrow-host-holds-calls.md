# A host whose port drops large packets holds the calls that enter there

**Open. Found by** the audit's part `network`, on real hosts.

**How it showed.** The host was out of its shards after 2.3 s, yet an object went unsaved for 5.2 s, in both runs. That fits an HTTP caller that chose that host, and waited out its 5 s.

**Cause,** in part. Its small beats keep its lease, so it stays active. The calls that it passes on are lost with their states. In the simulator it also waited as the primary of shards that it had lost, probably because the large entries that say so do not reach it.

**Tried.** Refusing at once to pass a call on along a narrow path with no way around. Some of 32 looks were still unanswered after 4 s, so it was not kept.

**Not tried.** A host with no way to most of its peers could give up its lease. It would then refuse every call, and fail `/health`.

**Test.** `BrokenPathTest.aHostThatCanPassNoStateOnSendsItsCallersElsewhere`, which is expected to fail.
