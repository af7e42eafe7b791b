# Replacing the authority let revoked certificates back in

A model tester revoked an operator, and then replaced the authority as the manual says. Until the last step, that operator could write again.

**Cause.** The steps carry over `authority.pem`, and the revocations were only in `revoked.pem`. Renewed files of game servers and operators also lost the revocations of hosts.

**Fix.** `certs revoke` writes them to `authority.pem` too. An older release's authority that shows none may or may not have revoked somebody, so no file that trusts it is made until its `revoked.pem` is copied over, or declared empty.
New authorities are told apart by their key usage `cRLSign`. Having running hosts remember revocations would not outlast a restart.

Files had room for only 150 revocations. They may now have 1 MiB, and a new one leaves out those of expired certificates and of authorities that it does not trust.

**Cost.** One more step when an older authority is replaced. Hosts and clients of 0.4.0 still refuse a file over 64 KiB. What the old authority revokes after it was appended to the new must be appended there too.

**Test.** `RevokedTest`.
