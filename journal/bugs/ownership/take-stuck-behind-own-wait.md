# A take behind the same client's wait took nothing

**Found by** the clients tester, a model. It ended `UNKNOWN` after 29 s, though the wait had been timed out. A second wait ended before its time.

**Cause.** Cancelling a future did not end its claim. The client's own queue knew no order of kinds, and counted time behind another claim against the timeout.

**Fix.** A cancelled claim is withdrawn. A take goes to the front, and a wait that is under way is withdrawn and queued behind it. Time behind a claim that was waiting for an owner is not counted.

**Cost.** A wait that makes way loses its place at the host.

**Tests.** `OwnClaimsTest`.
