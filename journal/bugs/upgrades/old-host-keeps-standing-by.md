# A cluster of 0.4.0 went on standing by with older copies

**Found by** a model tester, on real hosts, who tried [another fix](../rollbacks/two-put-back-lose-protected.md).

**How it showed.** Halfway through an upgrade, a was put back and b, on 0.4.0, was rebuilt from a stale survivor. After `--keep-older` in both, the heir of a dark third cluster granted two objects without their last write.

**Cause.** [a's word took the standbys off b's list](../recovery/kept-standby-serves-older.md). 0.4.0 keeps any class whose list has no standby, and takes itself off no other list.

**Fix.** The word is refused while it would do that to a rebuilt cluster that is not upgraded. Refusing it in any mixed group was not taken, since a dark cluster cannot be upgraded.

**Left, from reading.** A cluster of 0.4.0 that is rebuilt just after the word, before it has standbys again, does the same.

**Test.** `PutBackUnnoticedTest.noListOfARebuiltCluster…`.
