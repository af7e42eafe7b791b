# An empty `group:` line switched `apply`'s guard off

**Found by** a model that tried the manual as a user.

**How it showed.** An unset variable in a template leaves `group:` with no value. The file could then change any group, or found an empty one.

**Cause.** A key with no value was read as one that was left out.

**Fix.** It is refused, with its line. So is a cluster's `hosts`, `shards`, `retired` or `heir` with no value: an empty `retired` would add a cluster back.

**A mistake on the way.** The check first read the file again, so a sound one from a pipe was refused. A model tester found it (`GroupFileTest`).

**Test.** `GroupApplyTest.aRefusedFileChangesNothing…` and `aBadFileIsRefusedWithItsCause`.
