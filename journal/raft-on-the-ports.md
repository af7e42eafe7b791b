# Running MicroRaft on the ports

## The problem

The controller must replay in the simulator and share the host's one thread. MicroRaft takes an executor, a clock and a random source, but its store is blocking: when `flush()` returns, it counts its own copy and sends its replies.

## Syncing

| Option | Verdict |
|---|---|
| Block the host's thread | Every request on the host waits for each sync: 0.3 ms alone, 3 to 7 ms at p99 on a busy disk |
| Give Raft a thread of its own | No replay |
| Let `flush()` return at once, and hold back what follows it | Chosen |

Messages, applied entries and completed calls go through one queue, and each waits for the flushes asked before it. Seen from outside, that is a blocking store. Only the last option was built. With the holding taken out, 7 of the controller's tests failed.

The same queue answers a second problem. The library catches every exception in its tasks and logs it, so a bug in a ledger would have been skipped over. Ledgers now run after the task, where an exception stops the host. At first that was [not quite so](library-assumptions.md).

One consequence is that a snapshot is asked for while entries are still held. So an image is a state plus a tail of entries, and may be later than the index it is filed under. Recovery turned out to need just that too.

## What reading the source changed

- **An even group commits on half its voters.** Elections still need a majority, which is sound while the group is fixed. We believe that it is not across a change: with voters L, A, X and Y, let X hold an uncommitted "remove A". L commits on L and A; X is then elected by X and Y, of its three. We reasoned this and did not reproduce it. Every replacement passes through an even group, so such a group is padded with a member that never answers, which makes each quorum a true majority.
- **Heartbeats are set in whole seconds.** The library's clock runs four times fast, for a heartbeat of 250 ms and a timeout of 1 s.
- **A snapshot off the regular beat can move the log's head backwards**, over slots that were cleared. We take none by hand, and begin each era on a multiple of the interval.
- **A pre-vote's answer never raises the asker's term.** A voter with the longer log and one with the later term could refuse each other for ever, so we raise it.

## Failover

Waiting for the timeout gives 1.30 s at the median (simulated, 100 seeds). A killed process resets its connections, so voters take that as the timeout having passed, and stand 40 ms apart: 46 ms, and 0.16 to 0.32 s on real processes. A voter that is wrong about it loses its pre-vote and disturbs nothing.

The price of the short heartbeat is idle work. In a four-host cluster a minute after starting, a leader used 2.5% of a core, a voter 1.2% and any other host 0.55%. Halving the rate would leave two heartbeats in a timeout, so we kept it, and [saved elsewhere](idle-hosts.md).

This, and stepping down, need the library's implementation class. `RaftMember` is the only file that holds the node, and must be read again when the version changes.
