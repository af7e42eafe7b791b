# `--keep-older` undoes writes that a retired standby has

**Found by** a model tester, three times on real hosts.

**How it shows.** Of two clusters, b is retired, and a is put back before the handover is done. `--keep-older` keeps a's older copies of the protected class, though b runs and has every write.

**Cause.** `OlderCopies.allMayBeAsOld` leaves retired clusters out, so only a is judged.

**Tried.** Leaving out only the abandoned ones. In the simulator `--keep-older` then left the class to the give-up, but that made the object `LOST`, where it had been older. So it was undone.
From reading, the retirement gives a's chain a newest list with no standby, and the give-up writes that off as an only copy. A fix must first show that nothing was ever saved under that list.

**Fix.** Nothing is chosen for a whole class any more: [the newest copy wins](../../newest-copy-wins.md).

**Test.** `NewestCopyTest.aStandbyThatIsOnlyRetiredStillHasEveryWrite`, for both orders.
