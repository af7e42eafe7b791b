# Judging a path by traffic like the work's

## The problem

Testers, models, broke real hosts' networks in ways that the lab cannot. Each time work stopped while `status` stayed green. The figures are theirs, of 76f23d58.

| Fault | What happened | Why |
|---|---|---|
| The path between two of three hosts drops packets of over 1,500 bytes | 360 to 603 saves in 20 s, of 1,150. With the path wholly dead, 1,190 | The probe was empty, and took the other connection |
| So does the tunnel between two clusters | One try abroad locked 10 players of 10 out of every cluster. No warning was logged | The fetch is small, and the old home gives the object up before its large answer is lost |
| So does one host's port | It passed its probation, and came back again and again | Probation asked only whether the leader's small probes were answered |
| A host is cut from two of three voters | 15 to 82 logins, of about 250 | Replication went around the cut, so nobody complained, but countersignatures did not |
| Two voters lose their path, and the leader is stopped as `safe-to-stop` allows | 165 saves in 25 s, of 1,200 | Each end knew of the lost path, and only logged it |

So each judge had a probe of its own, smaller than the work, and kept what it learnt to itself.

## The design

Each thread reviews its own connections (`PathReviews`), and writes in the host's one `PathTable`. A sound path has no row. Beats take the rows to the leader.

| Reader | Does |
|---|---|
| `Bypasses` | Takes shards' traffic, countersignatures and a restarted voter's questions around the path. Around a narrow tunnel it goes by a third cluster |
| `ClusterRpc` | Fetches no object over a narrow path with no way around, so the object stays at home |
| `Judge`, `Probation` | Blame the end with more broken paths, and keep it out while one has no way around |
| `ReachContest` | Counts a narrow path as lost, so that a leader gives way |
| `VoterPlan` | Gives one end's vote to a spare, if the loss of one more voter would leave no leader |
| `safe-to-stop` | Has the voters try each other first. It also refuses to stop the last way around a path |

## Choices

These were settled by reasoning, unless a figure is given.

| Question | Chosen | Against |
|---|---|---|
| Is a late padded probe evidence? | Only if the link says that it is stalled, as [the kernel knows](bugs/networks/forgotten-connections.md) | It waits behind states, so a repair's copies would look like a wrong MTU, and be sent through a third host by turns |
| Is every probe padded? | Only on a stalled link, or a path already found narrow | An overloaded host with 112 late peers would send 2 MB more each second |
| Are control's probes padded? | Never. When its link has been replaced, it asks the shard loop to try | One large packet stops its whole connection, and that one keeps the leases |
| How large? | 9,216 bytes, each way | Anything less passes a switch that only lacks jumbo frames |
| Who probes while idle? | Voters, each other; and the leader, the other clusters | All pairs of 450 hosts are 101,000 connections. Any other path matters only when work takes it, and work shows its fault |
| May states pass a third cluster? | Only around a narrow path, and not through a host that a rule excludes | Around a lost one too, a cluster could be dark to its leader's gossip and still be sent objects |
| Is a narrow tunnel dark? | No | That would stop the moves that a third cluster can carry, and all small calls |
| Where are the reviews? | On the thread that owns the connection | On control, a bypass would wait for two hops between threads, and a busy leader would be slow to open its own |
| Is every broken path between voters mended? | Only if it costs the majority's margin | Between two racks that are apart, the votes would all gather in the third |

## Figures

Real hosts, one run each, on a busy machine.

| Fault | Before | After |
|---|---|---|
| Large packets are dropped between two of three hosts: saves in 20 s | 360 to 603, of 1,150 | 1,055, of 1,048 |
| A host is cut from two voters: logins in 20 s | 15 to 82, of about 250 | 234, of 192; no call failed |
| The leader is stopped beside a lost path: saves in 25 s | 165, of 1,200 | 1,161; the longest took 183 ms |

The audit's part `network` gives the longest time for which an object went unsaved, in seconds. It ran 0.4.1 without TLS, and this design with it.

| Fault | 0.4.1 | As first built | After the changes below |
|---|---|---|---|
| Connections are forgotten | All of the 6 watched; 5.2 | 2.7; 1.6 | 1.6; 1.7 |
| From an outage's end to the first save | Over 2 | 1.23 | 0.72 |
| Large packets, between followers | 14.3 | 2.1 | 1.7 |
| The same, from the leader | 15.8 | 2.6 | 2.1 |
| The same, at one host's port | 11.9 | 5.2 | [5.2](bugs/networks/narrow-host-holds-calls.md) |
| A host is cut from two voters | 2.7 | 5.5 | 3.9 |

## What was wrong at first

- **A leader gave way to the other end of its narrow path,** which had not yet found it, and that gave way again. Such a voter is no longer an heir.
- **Moving the vote was not enough.** When the leader then died, an end of the lost path was elected, marked the other down, and refused writes for over 8 s while it counted hosts twice. A leader that knows of a broken path now counts once, at once, and one that stops picks the heir with the fewest.
- **One way was drawn at random,** and half the time it was the other host that was cut off. The second path took 5 s to find. Ways that are in doubt are now drawn last.
- **A probe that was lost with a forgotten connection** made a sound path look broken for a round. It is now sent again on the new one.
- **A leader marked hosts down during an outage,** and those entries committed just as it ended. It now does so only while it hears a majority.

## Cost

An idle host that does not vote sends and gets nothing more, whatever the cluster's size. Each voter sends one probe of 9,216 bytes every 2.4 s, and answers about one.
That is 7.7 KB and, with an MTU of 1,500, six packets a second each way, besides acknowledgements. Five voters send 38 KB a second in all. `BrokenPathTest.onlyTheVotersOfAnIdleClusterTryTheirPaths` counts the probes.
A request pays nothing more. The aim of a smaller core was missed: it grew by about 850 lines, as only `Disputes` and the contest's own probe went.

**Not built.** Bypassing the leader's own traffic too would make `ReachContest` needless. But a leader that is cut from most hosts would then funnel the whole cluster through a few.

A row is kept for each peer and thread. With several shard loops, each reviews the peers whose links it owns. A score for each host needs times, which the table does not have yet:
`PeerTimer`, `ThriftyPolls`, `RelayCalls` and `ContactWatch` still keep their own, as they judge lateness in milliseconds and not paths.
