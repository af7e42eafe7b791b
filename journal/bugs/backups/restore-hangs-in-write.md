# A restore hung, with the group closed, when one host froze

**Found by** one of the backup and libraries testers, all models.

**How it showed.** A host was stopped while the command sent it more than the sockets could buffer.

**Cause.** `HttpURLConnection` has no timeout for writing.

**Fix.** `HostClient` writes each 64 KiB on a virtual thread, and interrupts it after the timeout, which closes the socket.

**Not taken.** One deadline for the whole call would fail large bodies on slow links.

**Cost.** None.

**Tests.** `HostClientTest`.
