# Survivors that lack nothing were refused where nobody could vouch for them

It was the price of [another fix](rebuild-forgets-class-change.md), and the model that made that said so.

**How it shows.** After a rebuild every class is `LOST` until `cluster recover --keep-older`, which then serves every write. That is so if all survivors have restarted, and either the cluster is alone in its group,
or it was destroyed within about 2 s of a long cut's end.

**Two runs.** In one, all three racks lose power at 12:00. In the other only the survivor does; the others get a new host, save on it, and are destroyed at 13:00. Its disk is the same in both.
A lone cluster has nobody else to ask. After a cut, the other cluster has been told nothing in either run. To serve the first is to undo writes in the second.

**Fix.** The refusal is right, but its way out was not: `--keep-older` also serves what is really older, turns deleted ids into `LOST`, and leaves `survive: cluster` classes to be given up.
`--unchanged` says only what the operator knows, and undoes nothing. See [the two questions](../../rebuild-questions.md).

**Tests.** `UnknownToTheSurvivorTest.aLoneClustersSurvivorThatOnlyRestartedIsBelieved`, `orUntilJustBeforeTheLoss` and `orUntilTheWordComesLateWhichUndoesNothing`.
