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

## After ten thousand clean seeds

A clean sweep said more about the workload than about the code. No owner held on for long, no packet
came more than 2 s late, and no cluster was formed under faults or abandoned after its heir. With those
added, about one seed in 700 failed.

| Bug | Seen as |
|---|---|
| A primary numbered its batches from zero at each start, so a late answer to its last process counted for the new one | `FULL_SERVICE`. The same slip could acknowledge a write that a backup never had |
| An owner in a cut-off cluster kept its lease past the isolation limit, while its object was abandoned and started again | `OWNERS_NEVER_OVERLAP` |
| A claimant went back and forth between its hint and an earlier seat, both abandoned | `FULL_SERVICE` |
| A power cut during `init` left `init` saying to recover, and `recover` saying to init | No leader after healing |
| A founder that died having sent more than it had synced took its own disk for a restored one | No leader after healing |
| One sync that met a pause made a voter wait minutes before asking again | No leader after healing |
| A restarted primary resigned for good on meeting a member that knew of a later commit than its own disk did | `FULL_SERVICE`, in 1 of 72,000 seeds. Its scenario holds a copy request back until the primary has restarted |
| After a sync that had waited 38 s for room, a split vote was not retried for minutes | No leader after healing, in 1 of the first 4,000 seeds in which full disks stall |
| All of a cluster's seeds restarted while a later host led, and knew only each other | No leader after healing, in 1 of about 16,000 seeds |
| A restarted voter counted its own answer, and a leader dropped itself, on hearing something meant for the last host at its address | `CONTROLLER_NEVER_FORKS`; no leader. Both need addresses to be laxer than a real network's |

Two more came from reading, and from writing a test for an older bug. An heir gave up on a class's
untouched objects if the class had been protected before the abandonment. A directory proposer with two
members dark never heard which ballot to beat, and so drew from the lowest round each time.

One failure was left. A host with an empty folder joined another group's cluster of the same name, which
had taken a seed's address. The run was first narrowed to avoid that, which was wrong:
[the host could know better](blank-hosts.md). `ONLY_THE_ABANDONED_ARE_LOST` raised false alarms twice: over a claim
still under way, and over claimants that died before their calls were recorded.

Seeds that once found a bug were at first kept as tests. They drift with every change to the code or the
faults, and pass whether or not the bug is back, so scripted scenarios took their place.

## Paths that no seed reached

| Path | What it took |
|---|---|
| A lapsed founding consent | A founding that fails before the real one |
| A foreign configuration ignored | The stranger at full strength |
| A sliced plan | 2,100 shards. The first guess, 1,024, stayed under the planner's limit. Such a seed takes up to 40 s |
| An overloaded shard | 4,500 mints at once. Six 4 MiB writes did not do it, since the gateway's own byte budget refuses them first |
| A forked shard | Not added. It takes two rolled-back disks, which is past the promises, so the history would rightly fail |

Reach can also be lost. When the store began to allow a small log more garbage, the seeds that compacted
one fell from 47% to 11%, and nothing failed. Smaller simulated disks brought it back to 41%.

## Sweeps before release 0.2.0

On commit ef5e6da, seeds 400,001 to 500,000 ran and none failed: 156 million calls and 11.3 billion events in 2,860
simulated hours. No earlier sweep had used them. They ran as five ranges, in 21 minutes on 22 cores of a shared AMD EPYC machine,
or 0.26 s of one core a seed. Later code had 20,000 new seeds on e388642 and 3,000 on dd9c884, of which none
failed, and on dd9c884 all 58 planted bugs were caught.

| Rare path | Seeds that reached it |
|---|---|
| A deleted minted id forgotten | 84,743 |
| A shard reopened from its members' disks | 66,078 |
| An unsynced write torn | 58,049 |
| A log compacted | 41,092 |
| A write that found its disk full | 21,839 |
| An object handed over from its standbys | 18,233 |
| A cluster recovered from one rack | 6,189 |
| A configuration that a blank cluster would not follow | 5,903 |
| An object marked lost | 2,936 |
| A vote finished by a controller in place of the injecting host | 2,458 |
| A cluster that a blank host would not join | 2,350 |
| A damaged record found | 1,939 |
| A cluster rebuilt under its old name | 1,763 |
| A founding consent that lapsed | 1,683 |
| A record outdated by an abandoned list | 480 |
| An overloaded shard | 113 |
| A tail sent in parts | 71 |
| A founding refused, as there may be a group already | 43 |
| A plan made in slices | 26 |
| A tail that could not be read | 11 |
| A forked shard, which takes two rolled-back disks | none; it has a scenario |
| A voter that was declared lost and returns with its disk | none; it has a scenario |

## What a seed costs

A seed is about 120,000 events, and the profile is flat: no method has 5% of the samples, and the simulator's
own queue, network and checks have about a sixth in all. Fewer events would mean a weaker run.

| Tried | Result |
|---|---|
| A process for each core | Compiling costs each JVM over a minute of CPU, so one process with threads is better |
| Only the first compiler tier | 1.5 s a seed over the first 60, against 0.8 to 1.1 s, which goes on to fall to 0.3 to 0.5 |
| The parallel collector and a larger heap, in place of a host's options | 1,000 seeds on two cores, side by side on a busy machine: 167 s against 200 s. Kept |

## Would it find more?

At release 0.2.0, `experiments/planted-bugs` planted 58 wrong rules: the 18 simpler ones that the design rejected (in 21
forms), 12 other guards taken out, and the bugs above put back, but for the draining host. All are caught. These are left to the
seeded run, with the first seed that failed on the code of the day:

| Planted | Seed | Caught by |
|---|---|---|
| The heir starts once the change is settled | 1 | `OWNERS_NEVER_OVERLAP` |
| A replica acknowledges before it syncs | 2 | `SAVED_MEANS_PLACED` |
| A cluster gives itself standing | 6 | `NO_CHANGE_PAST_AN_ACTIVE_HOST` |
| A change settles without outwaiting standing | 6 | `NO_CHANGE_PAST_AN_ACTIVE_HOST` |
| A restarted member counts as one that never stopped | 25 | `WRITTEN_NEVER_LOST` |
| A repeated write is answered from the record | 50 | `SAVED_MEANS_PLACED` |
| Leases are outwaited by 90% | 53 | `OWNERS_NEVER_OVERLAP` |
| Any one disk may reopen a shard | 142 | `OWNER_SEES_EVERYTHING` |
| A sealed replica acknowledges an old term | 195 | `FULL_SERVICE` |

"Any one disk" was missed by 400 seeds at first. Roll-backs then restored an old backup while the other
members ran on; now half of them come with a power loss of the whole cluster, and hosts boot unevenly.
400 seeds also missed a host lease that ignores its version, and a standby that ignores its seal. Each has
a scenario now.

Planting tests the tests too. Three new scenarios passed with their bugs in: in two, the client library
had let go of the stale grant before the scenario could misuse it.

An heir that keeps the generation was planted too, and missed. That is no bug that a client can see: an
heir never grants, and the move to the claimant raises the generation anyway.
