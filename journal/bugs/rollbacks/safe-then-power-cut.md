# "Safe to switch off" was said before it was on any disk

**Found by** one of the operator, moves and configuration testers, all models. The heir lost power just after the verdict. Its lists were unfinished again, and waited for a cluster that had been wiped.

**Cause.** Hosts save the facts that finish a list 300 ms late. A lost fact is made good by another sweep, which needs the retired cluster.

**Fix.** Each leader says which clusters are still needed by the facts that its disk has synced. The verdict needs half of the joined clusters to agree, and `--wait` waits for it. Having the asked host sync first was no good: it may be in the retired cluster.

That a name is not safe while an earlier cluster of that name is needed was already so; `aNameIsNotSafeWhileAnEarlierClusterOfThatNameHasTheOnlyCopies` holds it to that.

**Cost.** The verdict comes about 300 ms later. Leaders before 0.3.1 cannot say, and are [left out](../upgrades/old-release-believed.md).

**Test.** `GroupVerdictsTest.aPowerCutDoesNotTakeBackSafeToSwitchOff`.
