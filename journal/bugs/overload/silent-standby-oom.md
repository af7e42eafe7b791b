# A silent standby cluster ran the holder out of heap

Found by the core, moves and stress testers, all models, who each met it in their own way.

**How it showed.** One owner saved four `survive: cluster` objects of 4 MiB over and over. When a standby cluster froze, the holder went on answering, and ran out of
heap after about 90 saves.

**Cause.** A save is answered once either standby has it, and is counted until then. The call to the other kept its request, to try a second contact, until it timed out.

**Fix.** A request is kept for a second try only within a bound of 16 MiB (`Memory.keepIfRoom`), and is otherwise sent once. That is in `ClusterRpc`, so it covers every
sender. Parcels do the same, and a large background request travels alone, so that no bundle keeps it. Counting the state until both standbys answer was
the other choice, but a silent standby would then have stopped large saves.

**Cost.** While that bound is used up, a large save whose other standby's contact fails too ends `UNKNOWN`, where a second contact might have taken it.

**Test.** `LargeBurstTest.savesWhileAStandbyIsSilent`.
