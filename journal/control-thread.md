# Control on a thread of its own

## The problem

One thread ran a host's shards and its part in control. So a voter's, relay's or leader's work delayed that host's calls, and its calls delayed everybody's leases and countersignatures.
Every session's renewal, and every new connection's TLS handshake, also passed through it. Planning was already on other threads.

## The design

Control and the shard loop each have their own `Ports`, `Messenger` and links. Every host has both, so there is one arrangement to test. A third thread accepts connections.

| Question | Option | |
|---|---|---|
| Who owns a link | Control, passing packets on | Two more wake-ups for every packet. Not built |
| | Each lane's thread | The wire would not change. But a countersignature would cross threads twice, and gossip would wait for the loop. Not built |
| | **A link for each pair of threads that talk** | The hello names both. A packet on the wrong thread is passed on, which is all that a peer of 0.3.1 needs |
| How the loop learns of a view | Posted to it | A call could be granted under an old configuration after the host has reported the new one. That is the planted bug `view-waits-behind-the-loops-calls` |
| | Control waits for the loop | A stalled loop would stall leases |
| | **The loop takes the latest as each task begins** | A task under way counts as having run just before the change, with its output late. Control's packets leave only at the end of its turn, after the view |
| A voter's signature for its own host's call | A message | Two more wake-ups for a write on any voter, which is every host of a small cluster |
| | A copy of the voter's state in the view | Safe only if every change in Raft publishes one |
| | **The loop reads control's state while that is idle** | One `tryLock`. If control is at work, it sends the message |

Two signs of a sick host had rested on there being one thread. Beats now go on while the loop hangs, so a probe passes through the loop. And grace came from late beats, so the loop times a beat of its own.

## What went wrong on the way

- Each thread first had its own range of call ids, on paper. A host of 0.3.1 drops a call that is behind the last 32, so they share one count, and the last bit names the thread.
- Publishing a view before a configuration's other listeners ran looked safer. It crashed 4 seeds of 8, since the view is made from what those listeners update.

## Tests

The simulator runs the two as separate schedulers, with up to 40 µs between them. It fails a run in which one uses the other's scheduler or network, and half of the seeds' pauses stall only one.
It cannot see a plain field that both read. `ArchitectureTest` keeps the loop's code from control's classes; the host's HTTP routes have no such check.
`ControlThreadTest` has leases outlast 20 s with every loop stopped, and a host replaced with either thread stuck. `bin/test-upgrade` from 0.3.1 passed, with 301,000 calls and none failed.

## A login storm

Game servers crash, and 60,000 players log in again with `TAKE`. Five hosts and the game servers share three cores of a busy machine. Two runs each:

| | One thread | Two |
|---|---|---|
| Host leases lost | 7; 9 | **0; 0** |
| Claims refused as `UNAVAILABLE` | 2,721; 6,597 | 0; 0 |
| A bystander's longest save, s | 9.1; 12.1 | 4.9; 11.0 |
| The last login, s | 32; 52 | 27; 30 |

In the first pair there was no election, and no host was marked down. On the three hosts sampled, the one thread ran for 0.3 to 0.5 s of every 5, and waited for a processor for 3.8 to 4.6. So it never caught up, and a lease of 5 s needs a turn of
the host's, the leader's, two voters', the leader's and the host's again. Apart, control needs only 0.1 to 0.3 s of every 5, and gets it. Revocations had been the suspect, but control's own work fits: it was waiting behind claims.

## What it costs

Nine hosts at 600 activations a second, for 15 s. One run each, on a busy machine, where counts drift by several percent:

| For an activation, with its writes and release | One thread | Two |
|---|---|---|
| Wake-ups of the shard loop; of control; of the disk's threads | 15.2; none; 18.9 | 17.4; **4.5**; 19.8 |
| Packets | 46 | 48 |
| CPU, ms, with the compiler still at work | 6.0 | 6.8 |

So **the aim of adding no wake-ups is missed**, though a call crosses no thread on its own host unless that is a relay. The likely cause, not traced, is that relays and voters used to sign in turns that replication had already begun.
A small cluster's could sign on their shard loops, by the same `tryLock`. That was not built.
