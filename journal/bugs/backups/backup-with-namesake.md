# A backup exited 0 and could not be restored, beside a cluster's namesake

**Found by** the combinations tester, a model. A retired cluster came back to hand over while a rebuilt one had its name.

**Cause.** The two are separate sources, but files are named by cluster, so two writers shared one file.

**Fix.** Sources of one name share one writer, and no file is ever opened twice. The backup's format is unchanged, and it costs nothing. A census, too, now tells silent clusters apart by seat.

**Test.** `WholeAnswersTest.twoClustersOfOneNameAreBothInABackup`.
