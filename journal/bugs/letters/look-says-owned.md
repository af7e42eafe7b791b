# A look was refused as `OWNED` during a retirement

**Found by** a model tester, on real hosts of 0.5.0: 10 looks of 10, from a cluster that could reach the heir but not the retired cluster, where an owner was using its minute.

**Cause.** The heir has no record, so it recalls the object, meets the owner, and refuses. Nothing on the way back changed the code. It also hid the retired cluster's own refusal of a post.

**Fix.** `Finder` says `UNAVAILABLE` for an `OWNED` of anything but an update. That is done at the asker, so it holds beside older heirs too. If the retired cluster did refuse for a reason of its own, that stands.

Having the heir pass the look on would answer it, but needs a new request between clusters, for a minute in a double fault.

**Tests.** `StepsInAHandoverTest.aLookThatReachesOnlyTheHeir…` and `theRetiredClustersOwnRefusal…`.
