# A new group refused a backup for a rule that its own group had been allowed to keep

**Found by** a tester, a model. A class of 0.3.0 had `at least 2 where freedisk > 1GiB`, and its restore into a new group exited 2.

**Cause.** A restore applies the saved classes, and `class apply` [no longer takes such a rule](../placement/freedisk-count-rule.md).

**Fix.** The restore applies the rule that a stored one is read as, for every replica, and says so. For `exactly`, which would then refuse every save, it applies a preference.

**Cost.** None.

**Test.** `SavedClassesTest`.
