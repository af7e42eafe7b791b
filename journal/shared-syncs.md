# Sharing syncs

This design was later [replaced](gathering.md), since writes paid too much for it.

**Problem.** At the target's load, 133 activations a second on each host, a sync is over before the next
change comes. So every grant, write and release had three syncs of its own: about ten for an activation,
each with two hand-overs between threads. Yet a player waits only for the grant.

**Options.**

| | |
|---|---|
| Gather every change for a moment | Not built. It adds that moment to each activation |
| Let a release ride on its shard's next batch | Not built. A shard has a change every 50 ms or so, and the caller would wait that long. Write-and-release saves the same commit with no wait |
| Owners' writes and releases wait for the next grant's sync on each host, or for a limit | Chosen |

A primary marks such a batch patient, and sends it as usual. Each of the three hosts then decides for
itself, in `SharedSyncs`. Hosts of 0.2.0 ignore the mark.

**The limit.** Six real hosts on one machine, the standard workload at 800 a second. The limit was switched
on the running hosts, in turn, three times, for 8 s each. These are the medians, for one activation with
its writes and release. CPU leaves out the compiler's threads. The machine was busy with other work.

| Limit | CPU, µs (range) | Thread sleeps | Written, KB | Activation p50, ms | Write p50, ms |
|---|---|---|---|---|---|
| None | 4,051 (3,731 to 4,610) | 51 | 752 | 2.0 | 1.7 |
| 1 ms | 3,916 (3,911 to 3,950) | 44 | 470 | 1.8 | 2.3 |
| **2 ms** | 3,652 (3,538 to 3,710) | 37 | 355 | 1.9 | 3.2 |
| 4 ms | 3,300 (3,228 to 3,322) | 33 | 296 | 1.9 | 4.0 |

"Written" is what the kernel charged to the processes, in whole dirtied pages, so it follows the number of
syncs. 2 ms gains most of what 4 ms does in syncs and sleeps, and patient packets linger on top of it.
We had hoped for a quarter of the CPU, and got a tenth: the messages' wake-ups remain.

**A lone caller** would gain nothing and wait 2 ms for every write. Its own rate cannot show that, since it
looks like a busy host's. So a wait counts as having paid off only if a hurried change ended it, or another
change came in its second half. Changes wait while most waits pay off, and otherwise one in 32 does.
`SharedSyncsTest` holds such a caller to a quarter more than its time without waits.

**Commit marks.** Once a second, every shard that had committed anything told its backups, though its
next entry would have. Now only a shard that has been idle for a second does. That was not measured by itself.
