# Python refused an authority that was no root

**Found by** a model tester. With a studio's intermediate authority in the file, hosts and the other clients worked, and Python could not "get issuer certificate".

**Cause.** Before 3.13, Python's default context wants a chain that ends in a root.

**Fix.** It sets OpenSSL's flag for partial chains, as the native client does. That costs nothing.

**Test.** The conformance suite's `trustsAnAuthorityThatIsNoRoot`.
