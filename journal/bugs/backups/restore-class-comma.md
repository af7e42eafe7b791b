# `restore --class ,` restored every class

**Found by** one of the backup and libraries testers, all models.

**How it showed.** Two unset variables made the option a comma, and a class that was not named was undone.

**Cause.** An empty list stood for an absent option.

**Fix.** An absent option is null, and an empty list is refused.

**Cost.** None.

**Tests.** `RestoreTest.aRunThatAnotherHasOvertaken…`.
