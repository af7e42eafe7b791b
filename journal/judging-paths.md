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
| `Disputes`, `Probation` | Blame the end with more broken paths, and keep it out while one has no way around |
| `ReachContest` | Counts a narrow path as lost, so that a leader gives way |
| `VoterPlan` | Gives one end's vote to a spare, if the loss of one more voter would leave no leader |
| `safe-to-stop` | Has the voters try each other first. It also refuses to stop the last way around a path |

## Choices

These were settled by reasoning, unless a figure is given.

| Question | Chosen | Against |
|---|---|---|
| Is a late padded probe evidence? | Only if the link says that it is stalled, as [the kernel knows](bug-forgotten-connections.md) | It waits behind states, so a repair's copies would look like a wrong MTU, and be sent through a third host by turns |
| Is every probe padded? | Only on a stalled link, or a path already found narrow | An overloaded host with 112 late peers would send 2 MB more each second |
| Are control's probes padded? | Never. When its link has been replaced, it asks the shard loop to try | One large packet stops its whole connection, and that one keeps the leases |
| How large? | 9,216 bytes, each way | Anything less passes a switch that only lacks jumbo frames |
| Who probes while idle? | Voters, each other; and the leader, the other clusters | All pairs of 450 hosts are 101,000 connections. Any other path matters only when work takes it, and work shows its fault |
| May states pass a third cluster? | Only around a narrow path, and not through a host that a rule excludes | Around a lost one too, a cluster could be dark to its leader's gossip and still be sent objects |
| Is a narrow tunnel dark? | No | That would stop the moves that a third cluster can carry, and all small calls |
| Where are the reviews? | On the thread that owns the connection | On control, a bypass would wait for two hops between threads, and a busy leader would be slow to open its own |
| Is every broken path between voters mended? | Only if it costs the majority's margin | Between two racks that are apart, the votes would all gather in the third |

A row is kept for each peer and thread. With several shard loops, each reviews the peers whose links it owns. A score for each host needs times, which the table does not have yet:
`PeerTimer`, `ThriftyPolls`, `RelayCalls` and `ContactWatch` still keep their own, as they judge lateness in milliseconds and not paths.
