# A gathering dropped one copy of an id that was held twice, in silence

**Found by** a model tester, on real hosts, while trying [the states that are set aside](../../one-invariant-for-recovery.md#a-record-that-gives-way).

**How it showed.** Release 0.5.0 had left ten ids held twice. After the upgrade, the cluster with the lower generations was gathered. Its ten states were gone, with no alert.

**Cause.** The other copy looked like the end of a move that the gathering had forgotten, and nothing tells the two apart.

**Fix.** In a group that an older release has rebuilt, any state that a later rebuild finds outdated is set aside.

**Cost.** In such a group the alert also fires for moves that really were forgotten: after a put-back, for every object that has left since the snapshot.

**Test.** `SetAsideTest.aLaterRebuildSetsAside…`.
