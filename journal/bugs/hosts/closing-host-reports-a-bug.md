# A host that was closed in a test's process reported a bug

**Found by** CI, where `TlsTest.stop` once held a `RejectedExecutionException` from a loop that had ended. The report cut the stack short, so the caller is not known.
Closing 68 groups while `status` was polled did not show it again. Passing runs had printed the same exception from the disk's threads.

**Cause.** `Host.close` ends five loops in turn, and Netty refuses work for one that has ended. `Loop.post` and `Relay` each caught that.
`Loop.execute` did not, nor did `soon`, which a loop's own last tasks call. A host in a process of its own never closes its loops.

**Fix.** `Loop.execute` drops work for a closed loop, and the two other catches are gone.
Netty also passes work between loops by itself, for a connection that has moved, so a closing host does not report that one exception. It reports any other.

**Test.** `LoopTest.workForALoopThatHasClosedIsDroppedAndItsSenderGoesOn`, which failed before. Netty's own case has none.
