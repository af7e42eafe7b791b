# A long lease from before a class's protection outlasted the heir's wait

**Found by** four testers of different parts, all models, each by itself. With `session-ttl: 60s`, `isOwned()` stayed true for 35 s after the heir had granted the object.

**Cause.** An owner hears of the protection only as it renews, but its record went to the standbys at once, and an heir takes it from them after the standing alone.

**Fix.** An owned record stays in its list without standbys until the protection has been in the controller's log for one outwaited lease. Its owner's writes stay there too, and the sweep comes back later. Until then an heir must ask the holder, as for any `survive: rack` object. Leases list the classes of the log's configuration too, so a leader that gossip has missed still tells.

**Tried.** The first plan had the heir wait for the longer of the standing and the lease. That counts from the retirement, and a cluster that was cut off may hear of the protection much later, having renewed without it until then. It would also have slowed every failover under a long lease.

**Cost.** Protecting a class with held objects takes 11 s longer. No write waits.

**Tests.** `ProtectedWhileHeldTest.aLeaseFromBeforeTheChangeThatOutlastsStandingIsNotGrantedOver` and `aWriteAfterALateReturnDoesNotLetTheHeirPassItsOwner`.
