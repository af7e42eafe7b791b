# A game that had used OpenSSL could crash at exit

A review found what [the earlier fix](last-save-at-exit.md) had left. If a game used OpenSSL before it loaded the library, OpenSSL freed its state before a global client's last saves, and the next connection crashed.

**Cause.** Only OpenSSL's first user in a process can forbid that clean-up.

**Fix.** The library links OpenSSL statically and exports none of it, so it is always the first user of its own copy.
The review proposed closing all clients from an `atexit` handler. That would run before the game's destructors, and so refuse the very saves that they make.

**Cost.** The library is larger, needs OpenSSL's static libraries to build, and must be rebuilt to take up OpenSSL's security updates.

**Looked at again.** No way was found to keep the whole fix with the system's copy. OpenSSL's exit handler cannot be taken back, and it marks itself stopped before it calls anybody's hook.
A private copy by `dlmopen` would work only with glibc, and Asio calls OpenSSL directly; it was not built.
But the fault needs a library that is loaded late. So `TENURE_STATIC_OPENSSL=OFF` lets a game that links it use the system's, and the default stays the safe one.

**Test.** `TlsDeathTest.TheEndOfTheGamesOwnOpenSslLeavesTheLibrarysAlone`. It still crashed after the first try, since CMake had cached the shared libraries.
