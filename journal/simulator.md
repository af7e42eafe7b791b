# A simulator that finds things

The design's layers had been modelled one at a time and never together. The simulator runs all of
them, and the client library, on one thread from one seed. The hard part was not running them but
making faults land where they hurt.

## When to strike

The first version struck at random moments. In 600 seeds it found one bug (a controller that never
elected again) and no wrong answer, which looked too good. Its probes said why: over 3,000 kills and power
losses had dropped an unsynced write in only 22 seeds and torn one in 40. A host is idle nearly
always.

| Option | Cost | Outcome |
|---|---|---|
| Heavier load, so that hosts are seldom idle | Run time grows with the load, and votes, terms and handovers stay as rare as before | Kept for one seed in eight |
| A hook in the core at each delicate step | Test code in the product, and only at steps that someone thought of | Not built |
| An ambush: wait for a message, spring with a chance of one over how often its type has been seen, and strike as it leaves or as the next write begins | One counter for each message type; knows no protocol | Half of all faults |

Ambushes came in together with slower disks, scripted outages and drains. The next 800 seeds found an
acknowledged write on too few disks, a second controller, and drains that stopped all writes.

Each seed also allows only a random few kinds of trouble. With all kinds at once the group is down for
most of the run, and a group that is down gives no wrong answers.

## Checking the disks without knowing their format

Asking the shards where a write is would trust the code under test. Instead each state carries a
serial number, and every synced write is scanned for such numbers. That caught a standby that answered
a repeated copy from a record which only two of its three replicas had.

## What the sweeps found

| Bug | Seen as |
|---|---|
| A standby acknowledged a repeated copy without committing it again | `SAVED_MEANS_PLACED` |
| A founder with a damaged log fell back to its first snapshot, where it was the only voter, and led alone | No leader after healing. `CONTROLLER_NEVER_FORKS` was added for it |
| A forwarded write was refused, repeated by the network, and applied | `ONLY_WRITES_APPEAR` |
| Restarted voters held out for a log that the only disk with it had since lost | No leader after healing |
| A silent voter was removed while another had lost its disk | No leader after healing |
| The first fix for that gave one host two of four votes | No leader after healing, in 25 of 3,000 seeds |
| Two clusters deciding one directory entry again outbid each other for ever | `HANDOVER_FINISHES`, in 1 of 3,000 seeds |
| A draining host was never used again, even when no layout existed without it | `FULL_SERVICE`, in about 60 of 800 seeds |

Two alarms were the checks' own fault. A take by another claimant within one client was counted as an
eviction, and a minted id whose delete was lost with an abandoned cluster was counted as returning.

One diagnosis was wrong. A shard that stayed unavailable was put down to the shard layer of the cluster
that passed the refusal on; the cause was a retired cluster with no leader. The audit now checks
retired clusters' controllers first.

## Would it find more?

`experiments/planted-bugs` plants wrong rules. The seed is the first to fail, on the code of the day.

| Planted | Seed | Caught by |
|---|---|---|
| A replica acknowledges before it syncs | 3 | `SAVED_MEANS_PLACED` |
| A repeated write is answered from the record | 7 | `SAVED_MEANS_PLACED` |
| A sealed replica acknowledges an old term | 13 | `SAVED_MEANS_PLACED` |
| Leases are outwaited by 90% | 13 | `OWNERS_NEVER_OVERLAP` |
| A leader reports a version at once | 20 | `NO_CHANGE_PAST_AN_ACTIVE_HOST` |
| A change settles without outwaiting standing | 25 | `NO_CHANGE_PAST_AN_ACTIVE_HOST` |
| The heir starts at once | 31 | `OWNERS_NEVER_OVERLAP` |
| The heir reads only the last list | 31 | `WRITTEN_NEVER_LOST` |
| Any one disk may reopen a shard | 31 | `FULL_SERVICE` |
| A cluster gives itself standing | 71 | `OWNERS_NEVER_OVERLAP` |
| A restarted voter trusts its disk | 103 | `CONTROLLER_NEVER_FORKS` |
| A restarted member counts as one that never stopped | 167 | `EPOCHS_RISE` |
| The heir reads one standby | 195 | `DELETED_STAYS_DELETED` |
| A standby answers a repeat from its record | 345 | `SAVED_MEANS_PLACED` |
| Standing is granted until the next version is learned | 742 | `OWNERS_NEVER_OVERLAP` |
| A host's lease ignores its version | | Missed by 400 seeds |
| A standby ignores its seal | | Missed by 400 seeds |

"Any one disk" was missed by 400 seeds at first. Roll-backs then restored an old backup while the other
members ran on; now half of them come with a power loss of the whole cluster, and hosts boot unevenly.

An heir that keeps the generation was planted too, and missed. That is no bug that a client can see: an
heir never grants, and the move to the claimant raises the generation anyway.

The two misses mark where the simulator is weak: a host that hears its controller and no gossip for over
20 s, and a retired holder that still reaches a standby while the heir cannot reach it.
