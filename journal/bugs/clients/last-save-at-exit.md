# A game crashed at exit, and lost its last saves

Many C++ games keep their client in a global, so it is destroyed after `main` returns. Such a game made 20 writes and returned, against four real hosts with TLS.
Neither bug below lost an acknowledged write, but closing promises to finish the writes under way.

| The game | Before | After |
|---|---|---|
| Destroys its client inside `main` (the control) | Saved every time | The same |
| Reads its object, saves and polls in a global's destructor | 9 of 9 crashed, with nothing saved | 0 of 2 |
| Leaves its writes to a global client, just after a host was killed | 2 of 8 crashed, without the last save | 0 of 8 |
| Connects anew in a global's destructor | 2 of 2 crashed | 0 of 2 |

**The thread's variables were gone.** `tenure_poll` and `tenure_describe` kept the bytes that they showed in `thread_local` objects. Those are destroyed before any static, so the next call freed them twice.
They are behind a plain pointer, which the thread's end frees and clears. A call after that makes them again, and leaks them once.
Never freeing them would be simpler, but would leak up to two states for each thread that ends.

**OpenSSL was gone.** It registers its clean-up at its first use, which is later than a global's constructor, so the clean-up runs first. Open connections went on working, which hid this:
seven tries with healthy hosts all saved. Only a new connection crashed, as after a failover. The library turns that clean-up off when it is loaded.
Doing so at the first connect would be too late in a game that has used OpenSSL by then, for HTTP say. The cost is that a leak checker may list OpenSSL's state as still reachable.
A game that uses OpenSSL and only then loads the library must still destroy its client before `main` returns.

`ExitDeathTest` and `TlsDeathTest` each failed under the address sanitizer without their fix.
