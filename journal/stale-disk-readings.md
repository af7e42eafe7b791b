# The target has the last word

## The problem

Losing racks starts thousands of copies at once, on disk readings that are seconds or minutes old.
Elasticsearch (46128) and Ceph (22797) both admitted many copies just under a limit. In a model of
675,000 copies onto 2,850 fairly full hosts:

| Choice of target | Hosts overfilled |
|---|---|
| Random | 1,353 |
| The better of two | 537 |
| The better of two, with a reservation at the target | 0 |

## The design

The target reserves. A reservation kept by the controller or the source leaks when either dies (Ceph
22255), and needs leases to clean up. Ours is a number in the target's memory, tied to a copy that the
target itself drives, so there is nothing for anyone else to release.

A host that turns a copy away, or breaks a rule, sends the leader its own reading, not a verdict. The
planner then runs its usual evaluator on better facts, and `RULES_UNMET` names the rule with no second
path. The host repeats the notice after its replicas have gone, or a frozen reading would send them
straight back.

Tags can be stale too: a host may come back in another rack, and a term may open before the planner
has reacted. So each primary also holds its term's members against the rules about fixed tags.

## What failed

- **Rules are not the only limit.** The first test of frozen readings turned no copy away: its hosts
  were so full that they took none before any rule was asked. The store keeps a reserve of its own,
  and the planner did not hear of it. A notice now says so, and such a host is emptied.
- **Nearest miss, taken literally.** Under a `prefer freedisk` rule that every host bent, one host of
  eight got no replicas at all, since a few bytes outranked balance. In a running cluster, misses
  within a tenth of the bound now tie. `tenure place` stays exact.

## Writes need room too

Copies were not the only way to fill a disk. At 90 million objects a host that had turned its copies away still passed
its threshold by 373 MiB. The simulator then showed these ways past it; `DiskTest` has them.

| Found | Change |
|---|---|
| A substitute asked for room when its copy began, a minute after it had started to take writes | It asks when it is placed |
| The store let garbage grow to a third of the free space, whatever the rules said | It is told the bound, and collects as if the disk ended 10% above it |
| A host told the leader of its disk only once it broke the rule, or turned a copy away | It tells at each mark on the way, at once |
| Near the bound, moves queued behind the whole repair. Only a broken rule made them urgent, and then writes were refused | They are urgent from 5% |
| A leaving member took every write until its successor was complete | From 5% it leaves the term at once. No record loses a copy: its disk keeps the old ones, and new ones go to every placed host |
| If a shard's only complete members were both that full, neither could leave, and the copy waited its minute | Such a copy does not wait |

The last was found only when another change shifted the test's timing. The test had passed on its one seed, and failed on
10 of 20; it now passes on all 20, and runs six. Before that, a member could leave early only if two complete ones stayed, which is
never so just after a rack's loss.

Garbage cannot be kept under four segments, and a sweep needs room of its own. So a bound whose tenth is less than that makes
replicas leave sooner than their records alone would.

These changes did not end the fault on real machines: [a smaller repeat](carrying-the-load.md#the-same-fault-in-small) passed
the threshold by 231 MiB. [The likely cause](#a-sweep-that-took-its-time) is below.

**Lost holds.** A write that commits as its member reaches the bound ends `UNKNOWN`. The client then repeated it, got
`RULES_UNMET` four times, and gave the object up. That may be what lost 70,000 holds in that run, which were all in the cluster with
the full machine; it was not shown. A write in doubt is now repeated until its timeout.

## A sweep that took its time

In that repeat the disk's free space fell in a straight line for 54 s after it was filled, and then rose by 400 MiB for
each of its two hosts. So a sweep was under way, and a sweep frees nothing until it ends. It went at the pace of the clients'
writes, and while it ran, nothing looked at the disk again. Lighter sweeps had made that worse: one that begins on a
roomy disk is spread over several times its own bytes.

One simulated store showed the same. It had 50,000 records of 200 B under constant overwriting, and a bound of 80 MiB. Its disk was filled to 15%
above the bound at eight different moments (`ShrinkingDiskTest`).

| | Passed the bound | The least that was free, against the bound |
|---|---|---|
| Before | 7 of 8 | 18 MiB under |
| A sweep hurries near the bound | None | 2.4 MiB over |

Computing takes no time there, whereas a real sweep that hurries has a third of the thread, so the real gain is smaller. It
was not tried on real machines. A sweep's own checkpoint and moves still need room, which hosts that share a disk each count as theirs.

## A sweep's room is taken beforehand

A checkpoint can be larger than the whole margin, and then no hurrying helps. `ShrinkingDiskTest` has one of 7 MiB, a margin of 3 MiB
over a bound of 20, and clients that never rest. The worst of its six cases, as each change was added:

| | Least free, against the bound |
|---|---|
| Spare files are held for the next sweep's checkpoint and moves | 19.6 MiB under |
| And for the garbage that must gather before a sweep frees anything; a hurried sweep outruns the clients eight to one | 1.2 MiB under |
| Records move in one pass and rows are written in another; eight sweeps in place of three | 0.1 MiB over |
| A quarter of a checkpoint more is held, for what clients add during a sweep | 1.8 MiB over |

The first row was a surprise. A store that has only been loaded has no checkpoint on disk, so its first one is all growth. And a sweep that
"hurried" still only kept step with the clients. In the second row each sweep moved more than the last, since freeing the old checkpoint
meant moving again whatever had been moved in among its rows.

Two designs were not built. Subtracting the sweep's need from each reading would touch every report of a disk, and neighbours on one disk
would still count the same room as theirs. Freeing one segment at a time needs a smaller reserve, but also a checkpoint that advances replica by replica.

## Room for grants, and for saves under way

A host stopped saves at its bound, and then passed it by what was already on its way and by the heads that grants add.

| Option | |
|---|---|
| A backup turns away what does not fit | The entry is in the primary's tail already, so the shard stalls, grants too |
| Members lend primaries credits | Sound for any burst. But idle peers' credits must be recalled, and a share of the margin is small: with 100 peers, a 4 MiB state needs 400 MiB of margin, so hosts that are not yet being relieved refuse writes that fit. Not built |
| Stop saves a fixed share above the bound | The need depends on the records, not on the bound |
| **Hold that room as a compaction's is, and count what is missing as used** | No new message. A burst larger than the room can still pass |

Real hosts with a quota and `freedisk > 400MiB`, one run each on a shared machine. "Before" is 0.3 without this change.

| | 0.2.0 | Before | Now |
|---|---|---|---|
| Three hosts filled by 400 writes a second, of 128 KiB at the median: least free, against the bound | 40 MiB under | 27 under | 40 over |
| One host with 2 million rows, restarted 59 MiB over its bound, at 5,000 activations a second: least free | 184 under | 30 under | 69 over |
| Its writes refused or unknown (in 110 s, 80 s and 80 s) | 402,855 | 135,646 | 0 |
| Its holds lost | 17,602 | 0 | 0 |

The price is disk: that host used 932 MiB after loading, against 757 before and 564 on 0.2.0.
Repeats of the first case stayed 11 to 40 MiB over the bound, against 20 to 46 under before. But while its disks filled, the p99 of activations was worse:
211, 365, 1,352 and 1,950 ms (and 9 s beside a second lab), against 64, 140 and 365. The machine was overloaded and the builds differ in more than this, so
the cause is not shown. The likely one is that a store that grows also writes the zeros of its held room.

Three things were wrong at first:

- **Held files did not stop the disk from filling.** A file that is used again grows when its last frame overshoots, and a burst begins many
  segments before the disk shows any. Spare files now go back as the disk passes the 10% mark, and unsynced bytes count.
- **The real host refused 145,000 writes with 230 MiB of garbage**, though the simulator's case had passed. Loading spreads garbage evenly, and
  a store with no checkpoint on disk must free more than one to gain anything. The 52 MiB that a compaction might move never did, so none began.
  It may now borrow the room held for grants.
- **Relieved hosts took copies and shed them without end.** They admitted a copy by its bare size, though a small store holds nearly three bytes for each.
  Counting that was not enough: the first copy to be turned away made the planner take back those under way too. A host now lets those finish first.
  In eight seeds of `DiskTest`'s story, the three tight hosts then keep 22 to 27 replicas, where they kept 0 to 16, and seven seeds come to rest within 135 s.
  The eighth still moved replicas after 300 s, as all four seeds tried did after 220 s before any of this. Where a segment is nearly as large as a tenth of the bound,
  it is now worse: four seeds of four kept moving, where they had rested.
