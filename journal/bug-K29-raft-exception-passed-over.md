# An exception in one of MicroRaft's handlers was passed over

**Found by** a model that read the library's source ([what it assumes](library-assumptions.md)). No run had met one.

**Cause.** Each of the library's tasks catches any exception, logs it, and leaves the voter running on half-changed state. A command's task wraps it in its result, which we took for a change of leader.

**Fix.** `RaftLoop` runs a task's body itself, through `Internals`, so an exception stops the host with 70 like any other. A wrapped one is thrown again.

**Left.** The library starts a pre-vote or an election from inside another task, and those two small bodies still have its own catch. A failure of the disk there is fatal, as before.

**Cost.** One use of reflection, which fails at start if the library changes.

**Test.** `RaftMemberTest.anExceptionInOneOfTheLibrarysHandlersStopsTheHost`.
