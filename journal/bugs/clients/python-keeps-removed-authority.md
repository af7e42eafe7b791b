# Python went on using a host whose authority had been removed

**Found by** a review, and shown by a conformance case. Ten seconds after the old authority had left its file, the Python client still saved at a host that only it vouched for. The other clients hung up.

**Cause.** [Its watch on open connections](../security/revoked-host-stays-connected.md) looked only for revocations.

**Fix.** Python's `ssl` cannot check a certificate again. So each connection notes the authorities that have the name of its host's issuer, and ends when one of them leaves the file.
If none has that name, as when the host sends an intermediate certificate, it notes them all. The next handshake then decides.

On a real host, the last write came 0.5 s after the removal. Removing another authority closed no connection.

**Not taken.** Hanging up at any removal would break off calls at the last step of every replacement of the authority.

**Test.** The conformance suite's `leavesAHostWhoseAuthorityIsRemovedWhileItIsConnected`.
