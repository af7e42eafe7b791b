# A cut-off, retired cluster showed an old state

**Found by** a tester of the commands, a model. `object show` there gave the old state of an escrow that its heir had since changed or deleted.

**Cause.** A survey confirmed a record only with the shard's own members, all of which were on the same side of the cut.

**Fix.** A seat that has a record confirms it as an owner's read does, with a standby as well. Refusing every look-up at a host without standing was not taken: it
would hide `survive: rack` objects, which nobody else can have changed, in the very outage in which an operator looks for them.

**Cost.** A round trip to the nearest standby in a look-up of a `survive: cluster` object, and in a search that has to survey.

**Test.** `LookUpTest.aClusterThatWasCutOffAndRetiredDoesNotShowItsOldState`.
