# A change that was asked at an old host reopened a closed class

**Found by** a model tester, on real hosts of 0.5.0 and 0.4.1.

**How it showed.** Every joined cluster ran 0.5.0, and a class was closed. A retired or unjoined cluster still ran 0.4.1. `class apply` of the unchanged file, asked there, exited 0. The class then granted again, and the history did not say that it had been reopened. That happened 4 times of 4.

**Cause.** Any host may propose a version, and makes it with its own release, which drops the fields that it does not know. The group's release counts only the clusters that are needed, and voters took a value from anybody. By reading, every later fix of how a version is made could be passed by in the same way.

**Fix.** A proposer states its release, and a voter makes no promise to one that is older than the group (`GroupRelease.requireAbleToPropose`). One that states none is at most 0.5.0. The refusal says to ask a joined cluster. A value that already has a vote is finished by those clusters, as ever.

Marks in the configuration, as 0.4.1 had, would need a new one for each release, and would miss a fix that changes no field.

**What is left.** Until the group has reached 0.5.1, a host of 0.4.1 cannot be told from one of 0.5.0.

**Test.** `ReleasesTest.anOldSpareMakesNoVersionOnceTheGroupHasMovedOn`.
