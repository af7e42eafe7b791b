# A cluster whose disks were put back acted on an older configuration

**Found by** the models that first built it, who listed it as a limit.

**How it showed.** In a group of two, a retired cluster was restored from a copy and cut off. It showed the version before, and granted.

**Cause.** Half of the joined clusters give standing, and here that is itself.

## After contact

In a group of one or two every version needs each cluster's vote. One that hears of a version for which it holds no vote was put back. It stops with an alarm, and the rebuild that starts it again takes every class for one that [may be older](../recovery/recover-serves-older.md).

## Before contact: what failed

A folder that was copied file by file was noticed by the creation time of its `FORMAT`. (Its change time would not do, as a `chown` at every start of a container alters it; nor its inode's number, which is given out again.)
That missed an image of the device, and a folder put back in place by a tool that skips unchanged files. It also [stopped a cluster](moved-folder-stops-cluster.md) for a folder that was only moved.

We called the rest unfixable. In one run the cluster restarts while the other is dark; in another it is retired, put back as an image, and cut off. Its disks are the same, bit for bit.
That is true, but we had taken for granted that the first run must serve. It may wait.

## Fix

No disk is believed, only a running process (`config.ColdStart`). In a group of two, a cluster's own word counts for standing, and for whether a version is the latest, only after one of these:

| | Why it is enough |
|---|---|
| The other cluster has granted standing once | It voted on any later version, and remembers the [last milestone](K6-rolled-back-disks.md) |
| A host that has had standing is still running, and has seen no later milestone than the asker | Memory is not put back. Restarted hosts already asked each other [when standing last ended](../hosts/restart-while-cut-off.md), so this took no new message |
| An operator says `cluster recover --current` | Only a person knows whether a snapshot was restored. The word is kept in memory: on a disk it could be put back too |

The doubt travels in the answer to a survey. With it only in the asking host, a spare cluster that restarted beside the put-back one would take its word for the version.

The command shows the version on the disks and the time of their last milestone, which a restart does not move. An operator who sees "yesterday" there, of a cluster that served an hour ago, needs no other clue.

| Option, reasoned about and not built | Why not |
|---|---|
| Standing from both clusters, always | One dark cluster would stop the other, which could then not even retire it |
| Standing that has lapsed is never regained alone | It also covers a host that ran on out of touch. But any stop of the controller for 20 s, beside a dark cluster, would need an operator |
| The operator's word after every cold start, in any group | Three or more clusters need another's answer anyway. A lone one would wait for a person after every power cut |

**Cost.** One command, if a whole cluster restarts while the only other is dark. Otherwise a cold start in a group of two takes a round trip more. Nothing in steady operation.

**What is left.** A wrong `--current`. Disks from when the cluster was the only one joined. A host that ran on, but was out of touch from the moment of the snapshot, vouches for the voters that were put back to it.

**Tests.** `RolledBackTest.aVoteThatItForgotStopsIt…` and `norIsAnOlderConfigurationActedOn`, `ColdStartTest`, and `PutBackTest` on real processes.

## In 0.5.0

The rule for groups of two, and `Continuity`, gave way to [one rule for cold starts](../../cold-starts.md).
