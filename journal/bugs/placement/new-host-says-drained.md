# A blank host called any host drained and safe to stop

**Found by** one of the operator, moves and configuration testers, all models. For half a second after its start, a replacement host said that a full host held nothing.

**Cause.** It had the controller's shard map but no configuration, and walked the configuration's tables.

**Fix.** `Layout` gives no answer until the host has synced the version that the map was planned by, and is `UNAVAILABLE` if that takes over 2 s. This covers `status` and previews too.

**Cost.** None.

**Test.** `SafeToStopTest.aHostWithoutTheConfigurationGivesNoVerdict`.
