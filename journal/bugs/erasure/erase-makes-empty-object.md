# An erasure that stops could leave an empty object

**Found by** a model tester's record, in which the erasure's host went down. It was then shown in 2 runs of 2 by ending the command, and with 0.4.0 too.

**How it showed.** A name that no game had made answered a look and took a post, and its first claim said `created: false`.

**Cause.** `Visit.erase` claimed with `create`, so that an absent name got a tombstone too, and deleted in a second call. Between them the object was an ordinary one. A `--timeout` that ran out there had the same effect.

**Fix.** [The host erases in one call](../../erasing-in-one-call.md), and commits a tombstone where the claim would have created the object.

**Tests.** `ErasureTest.anErasureThatStopsAtAnyCallMakesNoObject` stops the command, and `EraseCallTest.anAbsentNameGetsNoObjectWheneverTheHostsDie` its hosts.

## The command also called objects deleted that were not

With a cluster frozen, it named an object that it could not delete, and then failed with "the objects are deleted, but not yet erased". The wait for the hosts' logs threw before the list of failures was reported. Every failure after the deletions now carries that list. `ErasureTest.anUnfinishedErasureCallsNoObjectDeletedThatItCouldNotDelete` has it.
