# A class was called protected while its holder had the only copies

**Found by** one of the operator, moves and configuration testers, all models. With both standbys dark and retired, `config retire --wait` said "protected" at once. The holder was then destroyed, and most objects were gone.

**Cause.** `Handovers` only counted the members of each list. An unfinished list whose standbys are retired and dark still has three.

**Fix.** Every current and unfinished list must have two joined standbys, and all three members must answer and say that they can save the class. The other half, that a list whose holder is at work was called stranded, went with the rework of write-offs.

**A wrong turn.** At first stranded lists of a retired, dark holder counted too. The class then stayed unprotected for good, which hid whether the objects in service were safe. Those lists are reported as stranded only.

**Cost.** A class is listed as unprotected while any of its clusters is dark.

**Test.** `GroupVerdictsTest.aClassIsUnprotectedUntilItsRecordsHaveReachedTheNewStandbys`.
