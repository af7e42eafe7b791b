# A removed host of 0.4.1 gave looks that lacked their due times

**Found by** a model tester, on real hosts, who was trying to get around [the fix of the empty saves](lost-old-host-empties-saves.md).

**How it showed.** `GET …/look` at such a host answered 200 with no `dueAt`, for 24 to 60 of 60 objects that had one. By hand, it also exported, and imported into a closed class.

**Cause.** Calls with no session are not passed on. The host that is asked makes requests of its own, to any cluster, and those were taken from any process of the group.

**Fix.** A cluster request states the release of the host that made it, and is refused as `UNAVAILABLE` if that is older than the group's. That is the rule for [proposals](old-host-reopens-closed-class.md), in the same function. The roster would not do here, since another cluster does not have it.

**Cost.** Three bytes in each request between clusters.

**What is left.** Until the group has reached 0.5.1, a host of 0.4.1 cannot be told from one of 0.5.0.

**Test.** `ForwardersTest.aRemovedHostLooksAtNothing…`.
