# A client dials a silent host again, beside its connection

**The problem.** A client cannot tell a dead connection from a busy host by silence alone. Up to 0.4.1 it hung up after 1.25 s, and then took the host for slow and gave it longer for 15 s, since hanging up makes a busy host redo every open call. A firewall that forgets connections therefore taught clients to wait ever longer. After an outage, TCP's own doubling waits did the rest.

**The decision.** Ask the network. After a second of silence the client opens a second connection and pings on it. If that answers while the first is still silent, it takes over, and nothing is held against the host. If the first answers, the second is closed. A dial that no machine has accepted gets another beside it every half second, so no back-off of TCP's is waited out.

Four real hosts and six Java game servers in network namespaces, with nftables between them. Each figure is the longest call around one fault, in seconds, and the faults of a row came 7 to 11 s apart. One run each, on four cores, before the change below; [faults that come closer together](trying-callers-and-networks.md) still lengthen waits. No object was lost in either.

| Fault | 0.4.1 | Now |
|---|---|---|
| The connections are forgotten, five times | 1.82, 4.17, 7.03, 8.86, 7.02 | 1.03, 1.03, 1.04, 1.03, 1.04 |
| All packets are dropped for 4 s, five times | 5.20, 6.92, 7.14, 6.79, 7.28 | 4.59, 4.58, 4.55, 4.53, 4.49 |

**The trap.** A slow connection looks the same: it is silent, and a new one answers at once. It would be overtaken each time, and its calls never finish.

The first version knew that only of uploads, counted their bytes, and closed the connection that lost. The conformance suite then failed for every client: where each renewal held its connection up for 1.2 s, all were cut at 1 s, and the session ended. Learning that for each host would not have done, since a failed renewal goes on to the next host and is cut there.

So the connection that lost is now listened to for 10 s. An open renewal is sent on the new one too, and either answer counts. If the old one answers after all, none is overtaken for 15 s, and the earlier, growing patience applies. An answer that follows an outage proves nothing, and that shows in the first dial having gone unanswered. This replaced the counting of bytes.

**Not taken.**

- *Only dropping the memory of slowness.* That brings back the storm of repeats at a busy host for which it was added.
- *`TCP_USER_TIMEOUT`.* Java's sockets lack it, and it sees nothing behind a proxy that acknowledges and does not deliver.
- *Hanging up sooner.* A host that has only stalled, and all others with it, would get no renewal through.

**Cost.** A host that stalls for over a second gets one more dial from each client that is waiting for it. It did before too, a little later. On a slow path the open calls may be repeated once more in every 15 s.

The native client does the same. The Python client is simpler: its other calls stay on the old connection until their attempt's 2 s are up.

**Tests.** `RedialTest`, the native `Hosts.EachForgottenConnection…`, and a conformance case for every client.
