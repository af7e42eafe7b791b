# A blank host told a joined cluster's owners `NOT_JOINED`

**Found by** one of several model testers who each met this kind of bug. Until its configuration arrived, a replacement host gave the answer that sends players to another cluster.

**Cause.** Not knowing was taken for no.

**Fix.** A refusal that holds only if the configuration is the latest carries that version (`Refusal.restingOn`). Both ways out of a host, the gateway and the HTTP server, pass it through `Denials`, which asks the controller's leader after the question came. If the leader has a later version or is silent, or the cluster is joined and has no standing, the answer is `UNAVAILABLE`. Testing `active()` alone would not do: the lease may be 5 s old, and a retired cluster is never active but must still answer.

**Cost.** A round trip to the leader, shared by the calls that wait, on those refusals only. A retired cluster with no leader says `UNAVAILABLE`. The message is one that 0.2.0 serves.

**Test.** `DenialsTest.aBlankHostDoesNotCallItsClusterUnjoined`; `DENIALS_ARE_TRUE` in the seeds, which failed 3 of the first 60 without the fix.
