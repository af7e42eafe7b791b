# A cluster that waited for `--current` was made an heir, and counted as a standby

**Found by** a model tester, on real hosts of 0.5.0.

**How it showed.** A healthy cluster was retired to the nearest one, which waited after a move. Its objects were then refused everywhere. `status` called a class protected though one of its three clusters served nothing, and a dry run of retiring the waiting cluster named nothing as stranded.

**Cause.** `GroupSurvey.answers` was true of any reply, and `saves` went by the shards' terms, which a waiting cluster has.

**Fix.** The same as for [its addition](waiting-cluster-is-added.md): heirs, standbys, keepers, partings, stranded lists and protection all go by `serves`. `isHeard` still goes by any answer, as it keeps a running cluster from being abandoned.

A model tester then found that the guard of `--gather` still went by `status`'s "dark". A cluster gathered beside one that waited, and refused its logins until that had its word. The guard now asks `Operator.idleOthers`.

**Test.** `WaitingClusterTest`.

## Not changed

Under `cold-start: witnesses`, a cluster that was added during another's power cut can never be its witness, so that one waits for an operator. That is now what the default does anyway.
