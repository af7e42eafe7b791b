# An erasure that stops can leave an empty object

**Found by** a model tester's record, in which the erasure's host went down. It was then shown in 2 runs of 2 by ending the command, and with 0.4.0 too.

**How it showed.** A name that no game had made answered a look and took a post, and its first claim said `created: false`.

**Cause.** `Visit.erase` claims with `create`, so that an absent name gets a tombstone too, and deletes in a second call. Between them the object is an ordinary one. A `--timeout` that runs out there has the same effect.

**Open.** No fix was built. One commit could record the erasure of an absent name, or the grant could be marked so that its end undoes the creation. Either is a new request to the hosts.
Running the erasure again removes the object.

**Test.** `ErasureTest.anErasureThatStopsMakesNoObject` is expected to fail.
