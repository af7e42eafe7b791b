# Giving up a seat's damaged mark made its deleted ids `LOST`

**Found by** a review of [what an earlier fix left](../../missing-record-verdict.md), and then shown in the simulator.

**Cause.** The mark keeps an heir from taking a forgotten id from an earlier holder. So its loss put every id with no record in doubt, also where there was no earlier holder.

**Fix.** The mark counts for nothing if it was given up by the seat's own cluster, in the change that ended the seat. That is the usual case, and costs nothing.
Writing the mark anew was not built. A value that is too low can bring a deleted object back, and one that is too high makes heirs skip a list that still has objects.

An heir's mark counts for nothing either if the give-up's own configuration has no earlier list of that seat. Whoever knows of the loss then knows all that the mark said. The loss names those seats (`held_whole`).

A backup's rule [matched any one digest](give-up-doubts-forgotten-ids.md), though a protected object is lost only with both its record and a copy. Such ranges now get a rule that asks for both. A reader that ignores this errs towards `LOST`, as before.

A mark that is given up in the middle of its seat's handover still leaves doubt, as an earlier holder may then have the object.

**Tests.** `ForgottenBesideARuinTest.norDoesGivingUpTheMark…`, `norThatOfOneThatWasInherited` and `ofAProtectedClass…`, and three rows of `MissingRecordTest`.
