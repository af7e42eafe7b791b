# Giving up a seat's damaged mark made its deleted ids `LOST`

**Found by** a review of [what an earlier fix left](missing-record-verdict.md), and then shown in the simulator.

**Cause.** The mark keeps an heir from taking a forgotten id from an earlier holder. So its loss put every id with no record in doubt, also where there was no earlier holder.

**Fix.** The mark counts for nothing if it was given up by the seat's own cluster, in the change that ended the seat. That is the usual case, and costs nothing.
Writing the mark anew was not built. A value that is too low can bring a deleted object back, and one that is too high makes heirs skip a list that still has objects.

**What is left.** Both err towards `LOST`, for an id that no longer exists.

- The mark of a seat that the cluster had inherited still puts that seat's ids of the shard in doubt.
- A backup's rule still [matches any one digest](bug-give-up-doubts-forgotten-ids.md). Keeping them by member changes the backup's format, and was not tried.

**Tests.** `ForgottenBesideARuinTest.norDoesGivingUpTheMarkOfASeatThatHadNoHeir`, and three rows of `MissingRecordTest`. `norThatOfOneThatWasInherited` is expected to fail.
