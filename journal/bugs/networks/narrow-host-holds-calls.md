# A host whose port drops large packets holds the calls that enter there

**Found by** the audit's part `network`, on real hosts.

**How it showed.** The host was out of its shards after 2.3 s, yet an object went unsaved for 5.2 s, in both runs. That fits an HTTP caller that chose that host, and waited out its 5 s.

**Cause,** in part. Its small beats keep its lease, so it stays active. The calls that it passes on are lost with their states. In the simulator it also waited as the primary of shards that it had lost, probably because the large entries that say so do not reach it.

**Tried.** Refusing at once to pass a call on along a narrow path with no way around. Some of 32 looks were still unanswered after 4 s, so it was not kept.

Giving up its lease was not tried: that takes the lease's length, and the leader admits any host that beats.

**Fix.** The leader knows when a host is unfit and has dead ends to several that are fit. It says so in its answer to each beat, which is small, and the host then refuses calls on objects and fails `/health`.
The host's own findings would not do, or a wrong MTU everywhere would have every host refuse. A first version checked where a call's shard is found, and so missed looks, posts and updates.

**Test.** `BrokenPathTest.aHostThatCanPassNoStateOnSendsItsCallersElsewhere`. The audit's part has not been run with the fix.
