# A class was called protected while the directory was in one cluster

**Found by** the core tester, a model, twice of two on real hosts.

**How it showed.** A group of one gained two clusters. A class was called protected after 7 s, but the directory took 20 s to share, and the first cluster was lost in between.
The objects came back, but no name could be created. `config retire --dry-run` did not say so, and for that alone asked for no `--strand`.

**Cause.** Both verdicts looked only at the lists of classes.

**Fix.** No class is protected unless every current or unfinished list of the directory could be finished with any one more cluster dark. A retirement that leaves a slot waiting for a cluster that it retires says so, and needs `--strand`.
As with objects, a slot that waits only for retired clusters is reported as stranded instead.

**Not taken.** The test for a class's list, that all members are joined and answer. Every retirement would then have made every class unprotected until the directory was shared again, though four keepers of five have one to spare.

**Cost.** A group that grows from one cluster is protected later. One of four that retires a dark cluster is unprotected until the directory's lists are finished too.

**Test.** `DirectoryExposureTest`, of which two cases failed before. The other two guard against needless alarms.
