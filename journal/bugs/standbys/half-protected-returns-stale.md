# A cluster that died while its class was being protected was believed on its return

**Found by** the testers of configuration, backup and combinations, all models.

**How it showed.** Its heir took the objects from the standbys, changed them, and was abandoned. The first cluster came back,
and its old states were granted.

**Cause.** The heir had read the standbys, which leaves no note at the holder. Their list had finished and gone, so only the
holder's earlier list of one was left, and its records looked unread.

**Fix.** After a lost list, a record that was last changed in a later list than the one being read is not believed: it has been
copied to standbys.

**Cost.** Such an object is `LOST` even if nobody did read it.

**Test.** `GoneHoldersTest.aClusterThatDiedWhileBeingProtectedIsNotBelievedAfterItsHeirIsAbandoned`.
