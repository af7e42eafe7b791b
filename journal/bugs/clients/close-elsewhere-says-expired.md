# Closing a session at another cluster's host said that it had expired

**Found by** the clients tester, a model. `DELETE /v1/sessions/S` answered 410, though the session lived and kept its objects for a lease more. `tenure session end` said the same.

**Cause.** A close had been [left out on purpose](client-evicted-by-other-cluster.md) when other calls were made to say `UNAVAILABLE`.

**Fix.** A host checks whose session it is, and names its cluster.

At first only the two HTTP calls did. The Java client of 0.3.0 repeats a close until it has a verdict, and opens no session until then, so the binary protocol went on saying `SESSION_EXPIRED`.
That was a false answer kept for an old program's sake, and the check has moved to the gateway, which both protocols pass.

**Cost.** A client of 0.3.0 that has wandered to another cluster waits until it reaches its own. Later clients send nothing to another cluster.

**Tests.** `LabTest.anotherClusterDoesNotSayThatASessionHasEnded`, `WrongClusterTest.anotherClusterDoesNotCallASessionExpired`.
