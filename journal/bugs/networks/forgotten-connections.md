# Connections that a firewall forgot cost every owner its objects

**Found by** a tester, a model, on real hosts in network namespaces, after other systems' reports of lost connection tables.

**How it showed.** A firewall between six hosts dropped the packets of open connections, with no reset, while new ones worked. Owners lost 48 objects of 48, and the longest call took 13.5 to 15 s.
An outage of 4 s kept calls waiting for 7.1 to 7.6 s, as TCP doubles its waits.

**Cause.** A link was used until the kernel gave it up, after 10 s, and a session has 7.5 s to spare. The simulator has no connections, and the lab cuts above TCP.

**Fix.** Beside a silent link a spare is dialled, afresh every 400 ms. If it is answered while the first is still silent, both ends move to it. Calls that were open end at once, and are repeated.
Nobody is told that the peer is gone, as a broken connection would tell them. `Timings` holds these waits against the leases.

| How silence is told | |
|---|---|
| A shorter limit in the kernel | The tester tried 2 s: no object lost, and calls of 4.1 s. But the leader takes a broken link for a dead host, and a stalled one would lose its shards |
| "Sent, and heard nothing" | Some links carry messages one way only, and would be dialled for ever |
| A receipt for whatever is read | Not built: the leader would get one more packet for each heartbeat |
| A ping alone | It cannot tell a lost path from a paused process, so it must be slow, or a leader's every pause would end in 450 TLS handshakes |
| **The kernel's count of repeats, and a slow ping** | The first takes 0.2 to 0.6 s and no packet. The second takes about 3 s, and sees through a proxy, which acknowledges what it drops |

| Six hosts on four cores | Before | After |
|---|---|---|
| All connections forgotten: objects lost; longest call | 48; 13.5 s | 0; 0.8 s |
| From the end of a 4 s outage until calls resume, in five outages | Over 3 s | Under 0.5 s; at their usual rate within 1.25 s |

**What was wrong at first.** Only a peer whose hello says so is pinged, so a link that went silent before the hello was never given up. A missing hello now counts as a missing answer.
Two more were seen while designing. A ping waits behind a large frame, so the reader of one answers unasked. And a path that drops large packets stops each new link in turn, so those are dialled less and less often.

**Cost.** One `getsockopt` each 400 ms for each link that has sent. A link that only sends is pinged about every 1.6 s, with five bytes each way. A request pays three stores to fields.

**Left.** A host of 0.4.1 dials no spare, and may stay on its silent link until the kernel ends that.

**Tests.** `TcpNetworkTest.bothEndsMoveFromALinkThatGoesSilentAndNeitherTakesTheOtherForGone` and `aSoundLinkIsKeptThoughNothingAnswersItsPacketsOrOneTakesSeconds`.
