# A rebuild completed a move that the lost hosts had dropped, and two owners saved

**Found by** the core tester, a model.

**How it showed.** A primary logged departures to jpn that reached no backup, and died. The other two went on, and the objects moved to deu. They
were lost, and the cluster was rebuilt from the first. It had jpn collect the old state, at the epoch that deu's owner had too.

**Cause.** `Verification` allowed for what a survivor lacks, and not for what only it has. It believed a candidate that was a pointer, unless some seat had a
*greater* generation. The dropped departure and the real one have the same.

**Fix.** A departure that its receiver knows nothing of is judged as the object itself would be. Another seat's record at its generation replaces it. If
there is none, it stands only once every seat has answered and none has lost records. After `--keep-older` it goes on in the new era.
The same holds for a tombstone's departure. That was thought to let one name be created in two clusters, but a story of it passed before the fix too: a creation raises the generation.

**Not taken.** Dropping such a departure from the tail, as is done for [a write](rebuild-revives-dropped-write.md). Each grant would then need a second sync.

**Cost.** After a rebuild, an object that was on its way waits for `--keep-older` if a third cluster has lost records, as one at rest does.

**Tests.** `RebuildTest.aDepartureThatTheOthersDroppedIsNotCompleted` and `norIfTheObjectMayHaveLeftForALostCluster`.
