# Renewing a limited certificate with another right evicted its game server

**Found by** a model tester, on real hosts with TLS.

**How it showed.** A certificate that could `own` was replaced by one of the same name that could also `look`. When the old one expired, the client connected again, its renewals were `FORBIDDEN`, and it lost its player.

**Cause.** A limited certificate's principal ends in its rights, so that they travel with a forwarded call. Sessions compared the whole principal, though the manual says that a session belongs to the name.

**Fix.** `Session.belongsTo` compares the role and the name. Each call is still held to the rights of the certificate that makes it. Storing the principal without its rights was rejected: a host of 0.4.0 would refuse such a session's calls.

**Test.** `SessionOwnerTest`.
