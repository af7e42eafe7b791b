# A caller with no certificate could hold every connection of a port

**Found by** the review of the docs' own limits, by a model. docs/security.md admitted it.

**Cause.** A full port made room by closing a connection that had sent nothing. One byte was enough to count as a caller.

**Fix.** With TLS a connection stays a stranger until it has shown a good certificate. Strangers count against nobody's limit, and the oldest is closed to make room.

**Cost.** On a full port, a health check's idle connection may be closed. Handshakes still cost CPU, which no host can refuse before it has seen a certificate.

**Test.** `TcpNetworkTest.connectionsThatSpeakButShowNoCertificateMakeRoomToo`.
