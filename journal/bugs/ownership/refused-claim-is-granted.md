# An activation that was refused had been granted

**Found by** a tester, a model, three times of three on real hosts. Release 0.3.0 did not have it.

**How it showed.** A session had created an object without learning of it. With one host of three down, it claimed again under a new number, and got `RULES_UNMET`. Yet the epoch had risen, and rivals got `OWNED`.

**Cause.** A grant that says `created` must have its record on the full number of replicas. That was checked after the grant had committed.

**Fix.** It is checked first. The other two places that secure a creation are repeats, which grant nothing new.

**Cost.** None. That claim is still refused until the shard can save again, where 0.3.0 granted it. The same claim without `create` is granted.

**Test.** `ReplacedCreationTest.withAReplicaMissingARefusalHasGrantedNothing`.
