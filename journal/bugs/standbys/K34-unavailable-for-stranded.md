# A stranded object was `UNAVAILABLE`

**Found by** an earlier tester, a model. This cause was found by reading, and may not be the one that it met.

**Cause.** A host stops taking a cluster for dark as soon as any call to it is answered. It learns of darkness only from its leader's outlook, which is sent only when it changes. After one answer that the leader did not get too, the host never said `STRANDED` again.

**Fix.** Such a host forgets which outlook it has, and so is sent the leader's with its next lease.

**What stays.** `UNAVAILABLE` is right, and passes, in the seconds before a cluster is taken for dark, and until every other cluster has said that the object did not leave in time.

**A lead that was wrong.** A leader that alone is cut off from the retired cluster does not make the others say `STRANDED`. Its [bypass](../networks/leader-cut-from-wan.md) opens before the second miss, at each of five phases tried. There is no bypass while a host of the group is older than 0.3.1.

**Cost.** None.

**Tests.** `StrandedVerdictTest`.
