# A restore asked to be run again when the group was open

**Found by** one of the backup and libraries testers, all models.

**How it showed.** A run stalled, another finished, and the first said that the group stayed closed. Obeying would have undone all
new writes.

**Cause.** The sentence was added to every failure.

**Fix.** The command asks how the group stands: closed for this restore, closed for another, open, or not known.

**Cost.** None.

**Tests.** `RestoreTest.aRunThatAnotherHasOvertakenDoesNotAskToBeRunAgain`.
