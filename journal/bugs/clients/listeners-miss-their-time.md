# Owners were revoked while their listeners waited for a thread

**Found by** the tester of the clients' fixes, a model. 2,000 players logged in elsewhere at once, each listener took a second, and about 960 last saves were lost. It was never released.

**Cause.** The fix for [too many threads](listeners-kill-the-client.md) put every listener in one line for 256 threads, while a `take`'s 2 s ran.

**Fix.** `onWanted` has no cap, and waits only when the process refuses a thread. `onLost`, which has no deadline, keeps its own.

**Cost.** A rush of takes can use all the threads that a process may have, for as long as its listeners block.

**Test.** `ListenersTest.noOwnerThatIsAskedToSaveWaitsBehindOtherListeners`.
