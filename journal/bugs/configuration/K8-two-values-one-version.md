# After several rebuilds, one version of the configuration had two values

**Found by** the models that first built it, who listed it as a limit.

**How it showed.** Both clusters that had voted for a version were rebuilt from racks that had been down. A spare that knew the version was paused. Another value was chosen.

**Cause.** With too few clusters that remembered their votes, relearning went on with whoever had answered, and never asked spares.

**Fix.** In that case, and in a group of one, every spare and retired cluster that is known must say that it has no later version. `cluster recover --ignore-silent` is the way past one that is off for good. This matters more since a rebuild makes a change of its own.

A fork that follows a wrong word ends at first contact. No host adopts a configuration whose history contradicts its own (`gossip.Lineage`), and the side that
lacks the other's rebuild stops. Before, the higher number won on every host, and equal numbers were never compared.

**Why not the rest.** In one run nobody voted, and a spare is off. In another the voters forgot, and the spare that heard is only cut off.
All who can be reached hold the same in both. So it comes down to the operator's word. After a wrong one the two histories have [different numbers](../recovery/rebuild-reuses-version.md), unless `--unchanged` was wrong too.

**Cost.** One more command for a lone cluster that has retired clusters behind it.

**Tests.** `SecondClusterTest.aClusterWithVersionsThatWereDecidedAnew…`, and `ForgottenVotesTest`.
