# A client dials a silent host again, beside its connection

**The problem.** A client cannot tell a dead connection from a busy host by silence alone. Up to 0.4.1 it hung up after 1.25 s, and then took the host for slow and gave it longer for 15 s, since hanging up makes a busy host redo every open call. A firewall that forgets connections therefore taught clients to wait ever longer. After an outage, TCP's own doubling waits did the rest.

**The decision.** Ask the network. After a second of silence the client opens a second connection and pings on it. If that answers while the first is still silent, it takes over, and nothing is held against the host. If the first answers, the second is closed. A dial that no machine has accepted gets another beside it every half second, so no back-off of TCP's is waited out.

Four real hosts and six Java game servers in network namespaces, with nftables between them. Each figure is the longest call around one fault, in seconds, and the faults of a row came 7 to 11 s apart. One run each, on four cores, before the change below; faults that come closer together are [below](#outages-in-a-row-and-narrow-paths). No object was lost in either.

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

## Outages in a row, and narrow paths

[A tester](trying-callers-and-networks.md) found that outages a few seconds apart still lengthened waits, and that a path which drops only large packets held saves for 12 s.
Both were repeated with five hosts and six Java game servers on three or four cores, and each dial and attempt was logged. A cell is the slowest call, in seconds after each of five outages of 4 s in every 9. One run each, unless there are two.

| Client | Seconds late |
|---|---|
| As above | 1.5, 2.8, 3.3, 3.0, 3.1; and 0.8, 0.9, 2.3, 3.4, 3.3 |
| It dials even while it may not overtake, and an unanswered dial lifts that bar | 0.7, 1.9, 1.8, 2.2, 2.0; and 1.0, 1.8, 1.7, 1.4, 2.9 |
| And a connection that lived through an outage is replaced, even if it speaks | **1.1, 0.6, 0.5, 0.5, 0.5** |

The first guess was the growing patience. It only exposed the two causes, since it keeps the old connection for longer:

- TCP backs off in each direction by itself. After an outage the host's side often recovered first, and delivered one old notice. The client took that for the end of the silence and cancelled its dials, while its own calls still waited for the next retransmission.
- It then overtook that connection at the first dial, heard it answer late, and so took the path for slow. For 15 s it dialled no more, and so could not notice the next outage.

A dial that nobody accepts is the one sign that tells an outage from a slow path, so the client must dial in order to see it. The price is one more dial for each silence on a path that is really slow.

**Narrow paths.** A new connection proved itself by a small ping, so it took over and jammed at its first save. Now a dial's ping, and any ping to a host that has failed, is padded each way to the largest state that this client has moved, up to 3,000 bytes.
A fixed size would have broken games with small states on a narrow network, which work.

| Packets of over 1,300 bytes to one host are dropped | The slowest save of each 6 s |
|---|---|
| Small pings | 2.7, 3.8, 8.3, 8.3, 9.1 |
| Padded pings | **1.3, 0.02, 0.02, 0.02, 0.01** |

The host gets its calls again within 10 s of the path's mending, and until then another passes them on. `status` does not name such a path, since no host sees it. The Python client does neither.
The tester's third fault, answers that are dropped on open connections, took 1.0 s each time before and after, in a script that may differ from theirs.

**Tests.** `RedialTest`, the native `Hosts.EachForgottenConnection…`, and a conformance case for every client.
