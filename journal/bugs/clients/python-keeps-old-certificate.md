# Replacing a certificate or the authority evicted Python's game servers

**Found by** a model tester, who followed the manual's steps. Every call was `UNAVAILABLE` until a restart. The other clients kept their objects.

**Cause.** The client read only revocations again, and made its context once.

**Fix.** It makes a new context whenever the file's bytes have changed, and keeps the last good one while the file is unfit.

**Cost.** One more read of the file for each connection.

**Test.** The conformance suite's `takesUpANewAuthorityWhileItRuns`.
