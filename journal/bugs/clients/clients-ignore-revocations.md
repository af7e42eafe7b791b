# Only the Java client refused a revoked host

A review of the manual found that the C, C++, C# and Python clients went on trusting a host whose certificate had been revoked.

**Cause.** They loaded no revocation lists.

**Fix.** Both libraries check every list in their file at each new connection. OpenSSL's own check would not do: it needs a list from each authority, and goes by only one, whereas `certs revoke` makes one for each certificate.
Python's `ssl` cannot show a context's lists, so that client takes the file's path and reads the serial numbers itself.

**Cost.** Python refuses an `SSLContext` that holds revocations, and asks for the path. Open connections were [checked only later](../security/revoked-host-stays-connected.md).

**Test.** The conformance suite's `sendsNothingToAHostWhoseCertificateIsRevoked`.
