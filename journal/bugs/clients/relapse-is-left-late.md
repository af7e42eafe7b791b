# A path that failed again soon after an outage held calls for 8 s

**Found by** a tester, a model, on five real hosts, with the Java and the native client (`audit/run relapses`). A path dropped large packets for 10 s, and the slowest call took 1.2 s. Six seconds after it healed it failed again, and a call took 8.2 s, though other hosts were well.

**Cause.** A client bears longer with a host that has lately been slow, so that it does not [hang up on each stall](client-hangs-up-on-stalls.md). It took every silence that it had given up on for slowness. During an outage its probes time out one after another, each later than the last, and so taught it the greatest patience, for 15 s.

| Option | Outcome |
|---|---|
| Learn only from answers that came late | Not built. A connection that was hung up on gives none, so a host that stalls for 2 s would be hung up on each time |
| **Forget the slowness once a host has been given up twice in a row** | Kept. By then it has been silent for about 6 s |

**What is left.** After an outage of 1.3 to 6 s, the next one within 15 s can hold a call for 3.5 s, if no new connection gets through either. Nothing tells that from a stall.

**Tests.** `RedialTest.aPathThatFailsAgain…`, and the native `Hosts.APathThatFailsAgain…`.
