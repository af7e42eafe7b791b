# Blocking listeners used up the process's threads, and the client died

**Found by** the clients tester, a model. 1,500 objects were lost at once, with room for 500 threads. A third of the listeners ran, and an open call never ended.

**Cause.** Each listener got a thread, started on the client's own, and an `Error` there ended it with nobody told.

**Fix.** `onLost` listeners share up to 256 threads, and any listener waits if none can be started. The same cap on `onWanted` was [a bug of its own](listeners-miss-their-time.md). An address that is no name needs no thread to look up. If an `Error` does end the client's thread, open calls fail and owners hear `CLIENT_CLOSED`.

**Cost.** Past 256 blocked `onLost` listeners the rest run late.

**Tests.** `ListenersTest`, `SocketTest.anErrorOnItsThreadFailsTheOpenCallsAndTellsTheOwners`.
