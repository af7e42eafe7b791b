# An exception in one of MicroRaft's handlers was passed over

**Found by** a model that read the library's source ([what it assumes](../../library-assumptions.md)). No run had met one.

**Cause.** Each of the library's tasks catches any exception, logs it, and leaves the voter running on half-changed state. A command's task wraps it in its result, which we took for a change of leader.

**Fix.** `RaftLoop` runs a task's body itself, through `Internals`, so an exception stops the host with 70 like any other. A wrapped one is thrown again.

The library starts a pre-vote or an election from inside another task, and those two bodies keep its own catch. Each first notes its round and last sets a timer, so after every task `RaftLoop` stops the host if a round has no timer. The library has logged the cause.

**Cost.** One use of reflection, which fails at start if the library changes.

**Test.** `RaftMemberTest.anExceptionInOneOfTheLibrarysHandlersStopsTheHost` and `soDoesOneAsAnElectionBegins`.
