# An heir that cannot place a class kept its objects from everyone

**Fixed.** Found by the model that [let such a cluster answer](../backups/small-cluster-stops-backups.md), by reading, and then shown in the simulator. A trial of a class that is kept to one area met it on real hosts.

**How it showed.** A cluster was retired by force to an heir with no host that met a class's rule. Two minutes later a claim at a third cluster, which had such hosts, was `RULES_UNMET`. Adding the retired cluster again did not help.

**Cause.** An object leaves a retired seat only through that seat's present holder, which must first save it. All of a seat's classes had one holder, which changed only when that was retired.

| Option | Why not, or what was kept |
|---|---|
| Refuse such an heir, even by force | The only cluster of an area could never be retired, even when dark |
| The heir passes objects on unsaved | A second way to change hands. And a pointer keeps the state under it, on hosts that the rule excludes |
| Leave the class with the retired cluster until one is able | A holder with no standing, which can never be switched off |
| Point the seat at another heir | It moves every class again, and drops the first heir from the line whose rebuilds are looked for |
| **Give that one chain a list with another holder** | Kept. Chains were per class already, and handover goes by lists |

**Fix.** Any change gives an inherited class to the nearest cluster that can save it, if its holder answers and cannot, and an earlier holder's list is unfinished.

The danger was in rebuilds. An heir verifies a record if any later holder was rebuilt, and found those by following heirs. So the seat now records each such `ClassHeir`, with its list.
Counting all of them for every list looked safe, and is not: after `--keep-older` a verified record takes the era's first generation, which would lower one that was written since. Only those after the list count.

**Two more traps of a class that is kept to one area.** Every other cluster counted its shards as unmet, which paged. One whose every host is excluded, and whose shards never saved, now counts none.
And a restore asked each standby whether it could save, where a save needs one.

**Tests.** `UnopenedShardTest`: `itsClusterAsAnHeir…`, `norFromTheOnlyCluster…`, `aClusterThatGotThemInstead…`, `itIsNoFault…`, `norDoesItAsOneOfTwoStandbys`.
