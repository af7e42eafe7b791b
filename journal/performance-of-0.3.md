# The figures of releases 0.3.0 and 0.3.1

These are as those releases' manuals gave them. [Performance](../docs/performance.md) has today's, and explains the words.

## Release 0.3.1

Each section ran as `bench/run --quick --json --only SECTION`, on a virtual machine with 32 AMD EPYC cores, 126 GiB and one disk for all hosts. Nothing else ran on it.
It took turns with release 0.3.0 (`26dc97f`), three runs each with no warm-up. A figure is the median and the range; [the journal](cost-of-the-fixes.md) has each run.
The changelog lists [the work that 0.3.1 adds](../CHANGELOG.md#what-the-fixes-cost).

| What | Release 0.3.0 | Release 0.3.1 | Goal |
|---|---|---|---|
| **Flat out**: `cycles`, at commit `06516ff8` | | | |
| Cycles per core-second | 21,800 (19,700 to 22,500) | 10,100 (9,900 to 12,500) | Ahead of the peers: **missed**, going by their figures below |
| Cycles a second | 85,000 (78,000 to 88,000) | 40,000 (40,000 to 51,000) | |
| Their activations' p99 | 39 ms (37 to 42) | 69 ms (48 to 70) | |
| **A cluster is added, and a live one retired**, at 3,000 activations a second on five or six clusters of three hosts: `change`, at commit `06516ff8` | | | |
| Steady local p99 | 8.4 ms (8.3 to 13) | 17 ms (15 to 20) | |
| Worst 5 s of the add | 1.2 (1.1 to 1.8), or 10 ms | 1.5 (1.3 to 1.5), or 25 ms | 1.2: **missed**, where 0.2.0 had 0.9; [it takes over part of the directory](unfelt-changes.md#what-an-add-costs) |
| Worst 5 s of the retirement, in the clusters that stay | 3.2 (2.0 to 3.2), or 26 ms | 1.8 (1.5 to 2.2), or 29 ms | 1.2: **missed**; [cause only partly shown](unfelt-changes.md#a-retired-cluster-stays-gentle) |
| From that request until its objects are granted at its heir | 0.51 s (0.51 to 0.54) | 0.78 s (0.75 to 0.79) | 1 s: met |
| Until its handover has ended, with the load running for 45 s of it | 48 s each time | 49 s (48 to 49) | |
| **A dark cluster is retired**, under the same load: `outage`, at commit `06516ff8` | | | |
| Steady local p99 | 8.5 ms (8.5 to 14) | 15 ms (14 to 18) | |
| Worst 5 s in the others while it is dark | 1.2 (0.8 to 1.4) | 1.2 (1.1 to 1.3) | |
| Worst 5 s in the others when it is retired | 2.3 (2.0 to 2.3), or 20 ms | 2.0 (1.8 to 2.5), or 35 ms | 1.2: **missed**; cause not shown |
| From that request until a grant at its heir, and until its handover has ended | 22.6 and 27.2 s each time | 22.8 and 27.5 s each time | |
| **A rack is killed**, two hosts of eight with the controller's leader, at 8,000 activations a second: `rack-killed`, at commit `0833cb66` | | | |
| Steady local p99 before the loss | 11 ms (9 to 19) | 77 ms (29 to 78) | |
| Longest write | 0.47 s (0.43 to 0.51) | 0.76 s (0.74 to 0.88) | 1 s: met |
| From the loss until no replica waits for its host | 61 s each time | 63 s (60 to 73) | |
| From then until the repair ends | 1.6 s (1.0 to 1.6) | 33 s (33 to 42); [cause not shown](bugs/overload/slow-repair.md) | |
| Worst p99 during the repair, over the steady one; the load stops 85 s after the loss | 1.1 (0.6 to 1.3) | 1.48 (1.35 to 2.27) | 1.5: **missed** in one run of three |

The retirements' multiples are lower in 0.3.1 only because its steady p99 is higher. Nothing was evicted in the last three sections, and no call was refused in `cycles` or `rack-killed`.

## Release 0.3.0

**These figures, and whether they meet their goals, are of 0.3.0, and were not timed again.** Expect 0.3.1 to be slower wherever it writes.

The machine is of the same kind. Unmarked rows are of commit `abc0ee5e`, with `--quick`,
and nothing else ran. Releases 0.2.0 and 0.3.0 took turns. A figure with a range is the median of three runs; [the journal](final-timings.md) has each run, and the two releases' `cycles` and `change`.

**†** marks an earlier build of release 0.3.0, and **‡** an earlier build on eight cores of a busy machine, which is only a rough guide.

| What | Section | Release 0.2.0 | Release 0.3.0 | Goal, and why it is missed |
|---|---|---|---|---|
| **Flat out** | | | | |
| Cycles per core-second, writing and releasing in one call | `two-calls` | | 20,200, one run; the run before it gave 19,500 | |
| Against **Aeron Cluster, tuned: the strongest peer** | `aeron` | | 0.94 times its 20,800, in one round. On earlier machines it did 25,700 to 39,300 | Ahead: **missed**; [a cycle waits for memory](gathering.md#what-is-left-flat-out) |
| Against Aeron Cluster as shipped, with syncing on † | `aeron` | | 1.2 times its 17,300, one run | Twice: **missed**; the same cause |
| Against SOFAJRaft, tuned † | `jraft` | | 1.4 times its 14,900, one run | Ahead: met. Twice: **missed** |
| The Java client's rate with one caller, and with 1,000, over that of 0.2.0 ‡ | `clients` | 1 | 0.93 to 1.01, and 0.84 to 1.07 (once 0.55), in six pairs | [Perhaps a little slower](gathering.md#against-release-020); cause not shown |
| **Clusters come and go** | | | | |
| Retiring an empty cluster, until it can be switched off † | `empty-retirement` | 28.5 s (28.5 to 28.9) | 1.7 s (1.7 to 1.9) | 2 s: met |
| Retiring one of six clusters that hold 300,000 objects † | `large-retirement` | 28 s, one run | 14.7 s, one run | 15 s: met then, and probably **missed** now that it keeps a timetable |
| Worst 5 s meanwhile in its heir, and in the others † | `large-retirement` | 2.4 and 2.4 | 9.7 and 3.8 | 1.2: **missed, and worse than 0.2.0**; [one cause, long collections at the heir, is since removed](unfelt-changes.md#a-retired-cluster-stays-gentle) |
| CPU to hand over 50,000 objects and 375,000 names, with no load ‡ | `retirement-cost` | 270 s, in 116 s | 35 s, in 6.6 s; one run each | A twentieth: **missed**; [over half is Java compiling](parcels.md#measured) |
| **Between 14 regions**, [one run each](announcing.md) | | | | |
| p99 of all free objects, with nine in ten roamers and new names announced † | `regions-announced` | | 21 ms, where the local p99 is 17 | Twice the local: met |
| The same with nothing announced, and with a fifth of the announcements wrong † | `regions`, `regions-misannounced` | | 190 ms, and 40 | |
| Unannounced, over the p99 of asking every cluster † | `ask-all` | 0.54 | 0.54 | No worse: met |
| Wide-area bytes for an activation, unannounced and announced † | The same | | 1,047 and 983 | |
| Worst 5 s of all free objects in an add, and in a live retirement, on five clusters † | `change-announced` | | 1.07, and 2.1 | 1.2: met; **missed**, as it is for local activations |
| Median wait to mint a `survive: cluster` escrow † | `regions` | 42 ms | Not measured; a round trip to the standby, as in 0.2.0 | A local activation: **missed**; [a local mint is not safe](bugs/standbys/K13-reservations-become-objects.md) |
| A login from another region, and a trade between two, over their round trips † | `recipes` | | 1.06 to 1.19, and 1.16 to 1.31 | 1.2: met; **missed** between near regions, as a trade makes about 28 commits in turn |
| **Hosts fail** | | | | |
| Longest activation when one host of ten is killed ‡ | [By hand](failover.md#before-and-after-in-a-lab) | | 200 ms (196 to 248) | 150 ms: **missed**; every host runs code that is not yet compiled |
| The same when a rack goes silent, and when it is the leader's rack ‡ | The same | | 254 ms (234 to 268), and 391 (354 to 424) | 500 ms: met here, [**missed** on 40 machines](failover.md#after-on-the-machines) |
| Worst 5 s when one host of 15 is stopped and started † | `sick-restart` | | 1.3 (1.2 to 1.3) | 1.5: met |
| Local p99 in the worst 5 s when one of 15 is late, has a slow disk, stalls or is starved ‡ | `sick-` | | 56, 73, 86 and 35 ms, against 17 to 36 in calm; one run | Twice calm: **missed** in three; [it takes 0.12 to 0.19 s to be sure](judging-hosts.md#what-it-cannot-do) |
| Rate when three hosts of six run at half speed, of what their speeds allow † | `sick-half-speed` | | 79%, one run | 90%: **missed**; [slow hosts keep an equal share](stopping-and-starting.md#sharing-load-by-speed) |
| p99 of five hosts when a follower stalls, and when the leader does ‡ | `quorum` | | 102 and 227 ms, against SOFAJRaft's 19 and 209; one run | No worse, and half: **missed**; [a write waits for every replica](peers.md#under-stalls) |
| Their longest wait when the leader is killed ‡ | `quorum` | | 557 ms, against its 2,200; one run | A quarter: just **missed** |
| Worst 5 s while a million objects are copied at 36,000 activations a second † | [By hand](one-scheduler.md) | 24 (1.6 to 53) | 1.8 (1.4 to 1.8) | 1.5: **missed** |
| **Data in and out** | | | | |
| Backing up 330 MB under load, and the local p99 in its worst 5 s ‡ | [By hand](backups.md); `backup` | | 5.1 to 6.9 s, where the disk takes 0.5; 24 to 37 ms, against a steady 8 | The disk's speed, and 1.5 times steady: **missed**; cold code, and hosts read at most half of the time |
| Objects imported a second, into 3 and 9 hosts that have just started † | `import` | | 18,500 and 23,500, one run | Grows with the hosts: **not shown**; [a short run is mostly compiling](parcels.md#what-each-step-gains) |
| The same into 3 warm hosts, on a later build ‡ | By hand | | 30,300, one run | |

The peers replicate a table in memory, with no store, and answer after two syncs of three, where Tenure waits for all.
[The race](peers.md) also has Ratis, and the peers with many objects in a call, where Aeron Cluster did 50,600.
