# A client went on using a host that had been revoked

**Found by** a review of [an earlier fix](../clients/clients-ignore-revocations.md). Model testers gave the leads on cut and glued files.

**Cause.** Clients read their file and checked a host only as they connected. Commands kept their first reading for good, so an archiver saw neither a revocation nor its own renewal.

**Fix.** Each library reads its file about once a second, on another thread, so that a slow disk costs no lease. The Java and native ones check a host again before they next send or take anything from it, and Python hangs up.
A command reads the file at each request.

A revocation that was cut short was passed over, so an operator took it to be in force. Such a file is now unfit everywhere. Python also takes blocks with no newline between them, as the others do.

**Not taken.** Closing every connection when the file changes is simpler, but a renewal would then break off the calls under way.

**Cost.** A read a second. A running native or Python client has no log, so it keeps its last good file in silence; `certs show` checks one.

**Tests.** `TlsTest.aClientStopsUsingAHost…`, and the conformance suite's `leavesAHostThatIsRevokedWhileItIsConnected`.
