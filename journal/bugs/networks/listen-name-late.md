# A failed look-up at boot stopped a host for good under systemd

**Found by** the libraries tester, a model, with a name in `listen` that appeared after the host had started.

**Cause.** A name with no address was reported as bad input, status 2, after which the unit starts nothing again. Java cannot tell a missing name from a resolver that is down.

**Fix.** `Endpoints.resolve` reports a failure of the network, so the status is 1.

**Cost.** A misspelt name is tried again and again, with its message each time.

**Test.** `HostCommandTest.aNameWithNoAddressYetIsNotBadInput`.
