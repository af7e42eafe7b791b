# A restore into a new group opened a class that was closed

**Found by** a model tester, on real hosts of 0.5.0. A finished season's class granted again.

**Cause.** A backup kept each class as a file of classes has it, and such a file cannot say `closed`. It must not, or applying one could reopen a class.

**Fix.** The manifest lists the closed classes apart. A restore closes each that it adds. It also does if the backup is another group's and the class is restored whole, since a new group usually gets its classes from a file first. In the backup's own group an open class has been reopened on purpose, so the restore only says so.
Classes are closed before the group is, as no other change may come during the rewriting.

**Also, by a review.** An import asked whether its class was closed at the first host, and only for objects. So deleted names entered a closed class, and the repeat of a finished import was refused. Now the record refuses what is new, whichever host sent it.

**What is left.** A backup of 0.5.0 does not say. A moment has the classes that were closed at its base.

**Tests.** `RestorePlanTest.aClassThatWasClosed…` and `aClassThatItsOwnGroup…`, and `ImportedAgainTest.aClosedClassKnows…`.
