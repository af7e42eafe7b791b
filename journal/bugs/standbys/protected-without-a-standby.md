# A class was called protected though a standby could hold no copy

**Found by** one of the operator, moves and configuration testers, all models. One of three clusters had a single host. Saves went on with the other standby, and the loss of one cluster stopped the class.

**Cause.** Nothing asked whether a standby can place the class, neither when it was chosen nor when the verdict was given.

**Fix.** Each leader reports the tables in which no shard is unmet, lost or on a full disk (`SavingTables`). Protection needs that from every member, and standbys and heirs are chosen among such clusters first. For a class that is new nobody has reported yet, so it may still get an unfit standby; `status` then calls it unprotected, and `standbys` names another.

**Cost.** One optional field in the survey. A leader before 0.3.1 does not send it, and is [not believed](../upgrades/old-release-believed.md).

**Test.** `GroupVerdictsTest.aClassIsUnprotectedWhileAStandbyCannotHoldIt`, `SaveReviewTest.theHeirIsOneThatCanSaveUnlessAnotherIsNamed`.
