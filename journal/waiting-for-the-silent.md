# Waiting for what is dark, silent or slow

Four waits had a fixed length, where what had been observed should set it.

## A dark cluster's standing

An heir outwaited a retired cluster's standing for 22 s from the retirement, even if the cluster had been dark for an hour.

| Option | Why not, or what was kept |
|---|---|
| Count from when the heir last heard of it | Unsafe: standing takes half of the clusters, which need not include the heir |
| Ask before the vote, and put the answer in the configuration | Unsafe: it can win standing between the answer and the vote |
| Carry the answer on the votes | Sound, but a vote is a command of the log, which any leader applies, and only one leader knows whom it has heard |
| **Ask after the decision** | Kept. A cluster that knows of the retirement gives no more, so its silence is final |

More than half must say that they were not asked for a whole lease. Each of three holes has a test in `LongDarkTest`, and a planted bug:

- One cluster that went on giving standing is enough for it, in a group of three.
- A new leader does not know what the last one gave.
- Standing that was won under an earlier version came from other clusters, perhaps one that has been retired since. So that version must be 22 s old.

A grantor that was rebuilt since does not answer for its lost hosts. That has no test.

Hosts learn the verdict with their next lease, within 1.25 s, and a refused claim now comes back after 250 ms and not 2 s. In the simulator the first grant came within 2 s of the retirement, where it took 22.
On nine real hosts of a busy machine, one run each: 1.4 s after a minute of darkness; and 21.8 s, which was 4.3 s after the owner's standing ended, when one cluster had gone on giving it.

The end of a parting was also found only at a leader's next tick, up to 2 s late. That put three stories of `MinuteToSaveTest` at the edge of their 35 s, and a shift in timing pushed them over on seven seeds of eight.
A leader now asks again at the moment when an answer would do, and all eight pass.

## A paused host in another cluster

An operator's change took 1.3 to 5 s. Its preview went to one contact, with 4 s of patience. And a call that a door had passed to a paused leader timed out, so that the cluster counted as dark.

Previews and `status` now use the calls that the votes use, which try a second door after an eighth of their timeout. A door that was overtaken is passed over by the next call, and a door repeats what it has passed on when its cluster has a new leader.

| Paused, in `SilentHostTest` | Simulated time to accept a retirement |
|---|---|
| A follower | 0.43 s |
| The leader | 1.35 s, which is its election |

On real hosts `class apply` took 0.34 s with no fault, and 1.26, 0.95 and 0.15 s with each host of another cluster paused in turn.

Going on without that cluster was not built. Standbys, heirs and the warning about stranded objects depend on whether it answers, and a wrong guess lasts.

## A cluster that has just gone dark

A host gave a dark cluster only 250 ms, but learned that it was dark from its leader, after two missed rounds of gossip. Until then each survey of a change waited 2 s for it, and each preview over 4.
A host now remembers for 4.5 s that its own question went unanswered (`ClusterCalls.ask`). Applying a class at the moment of the loss took 8.8 s in the simulator, and takes 3.4.

Calling the cluster dark outright would have been shorter code. But that word also makes claims say `STRANDED`, and one host's one silence is too little for it.

## A slow network

A host gave up a renewal that it had passed to its leader after 1 s. With every host 250 ms late the way takes longer, so only renewals that happened on the leader succeeded.

Measuring the round trip was the first idea. But a lease counts from when it was asked for, so any answer within a lease is of use, and a silent leader is noticed by its beats. The host now waits for a lease.

| Every host late by, on five real hosts | Holds lost in 60 s, before | After | Saves that failed |
|---|---|---|---|
| 250 ms | 648 and 818 | 0 | 0 |
| 400 ms | Not run | 0 | 33 of 7,700, as `OVERLOADED` |

Those are one run each, on a busy machine.

Their claims still had a p99 of 6 s at 250 ms, where the median was 0.9. A host refuses a claim that would wait 250 ms for a replica's backlog, and took all that was on its way for a backlog.
It now subtracts what a change takes with no queue, as last seen. Of 1,500 simulated cycles:

| Subtracted | Calls shed at 250 ms | At 400 ms |
|---|---|---|
| Nothing | Some to the end of their time | The same |
| One such latency | 45 | 159 |
| **Two**, as a change may wait for one batch and then for its own | 1 | 15 |
