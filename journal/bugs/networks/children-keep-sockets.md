# A game's child processes kept the native client's sockets

**Found by** reading: Asio opens sockets without close-on-exec. A child process then kept each connection, and its place on a host, after the game had closed it.

**Fix.** The client opens its sockets itself, with the flag set in the same call where the system can, since another thread may start a child at any moment. The branches for Windows and macOS have not been compiled.

**Test.** The native `Sockets.NoneStaysOpenInAChildProcess`.
