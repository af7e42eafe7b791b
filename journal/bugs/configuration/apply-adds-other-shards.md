# `apply` added a cluster whose shards differed from the file's

**Found by** a model tester, on real hosts of 0.5.0. The cluster had been formed with 4 shards and the file said 64. It joined, and the same file was then refused. Until it joined, wiping it would have mended that.

**Cause.** Only a joined cluster's shards were compared, and no other told its number.

**Fix.** `GET /v1/cluster` gives it. The plan compares it, and so does the step that joins.

**Also, by reading.** A cluster was formed as soon as its seeds answered, so the default number could go by a few of its hosts. From 103 hosts on it now goes by the file's `hosts`.

**Test.** `GroupApplyTest.aClusterThatWasFormedWithOtherShards…`, and `FormingTest`.
