# An heir that cannot place a class keeps its objects from everyone

**Open.** Found by the model that [let such a cluster answer](bug-small-cluster-stops-backups.md), by reading, and then shown in the simulator.

**How it showed.** A cluster was retired by force to an heir with no host that met a class's rule. Two minutes later a claim at a third cluster, which had such hosts, was `RULES_UNMET`.

**Cause.** An object leaves a retired seat only through that seat's present holder, which must first save it.

**Why it stays.** Passing an object on unsaved would be a second way for it to change hands, with its own faults. That was not tried. The retired cluster keeps the objects meanwhile, so the way out is to add hosts or change the rule.

**Test.** `UnopenedShardTest.itsClusterAsAnHeirKeepsNoObjectFromTheOthers`, which is expected to fail.
