# A host that listened on a name advertised its IP address

**Found by** the clients tester, a model. Over TLS, clients could then reach only their seeds, and lost every object when those stopped.

**Cause.** With no `--advertise`, the host gave out its socket's address, but checked its certificate against the name. `--http` had the same fault.

**Fix.** A port is known by what it was given, with only the port's number taken from the socket.

**Cost.** Such a name must now resolve wherever the host is reached from, as the manual always had it.

**Test.** `ListenerTest`, which failed before.
