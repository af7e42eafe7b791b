# Closing a session at another cluster's host said that it had expired

**Found by** the clients tester, a model. `DELETE /v1/sessions/S` answered 410, though the session lived and kept its objects for a lease more. `tenure session end` said the same.

**Cause.** A close had been [left out on purpose](bug-client-evicted-by-other-cluster.md) when other calls were made to say `UNAVAILABLE`.

**Fix.** Both HTTP calls now check whose session it is, and name its cluster.

**Not taken.** The same check in the gateway, for the binary protocol too. The Java client of 0.3.0 repeats a close until it has a verdict, and opens no session until then,
so one that had wandered to another cluster would be stuck. There the answer stays `SESSION_EXPIRED`. Today's clients send nothing to another cluster.

**Cost.** None.

**Test.** `LabTest.anotherClusterDoesNotSayThatASessionHasEnded`.
