# A backup pauses answers for one round trip, and a restore begins an era

## The problem

An export reads each object at another moment. Restored by hand, one that was taken during trading had 76
duplicated and 76 missing items of 1,800. Import never overwrites, so it could not undo a bad deploy at all.

## The cut

Only the last was built; the others lost on paper.

| Option | Why not |
|---|---|
| A time that all hosts agree on | Wrong clocks give a wrong cut, in silence |
| A cut number on every message, as in Chandy and Lamport's snapshot | The order runs through game servers, and released clients and plain HTTP would not carry it |
| Stop writes while the backup is read | Minutes of outage |
| Mark each shard, keep what changes, and hold back answers until all have marked | Chosen. Without a backup, a commit pays one test for null |

## Outlasting a primary

At first, what changed after the mark was kept in the primary's memory, so any failover before a shard was read failed the
backup. In a large group one is always under way.

| Option | |
|---|---|
| Backups keep the images in memory too | A replica that is copied in later lacks them. Not built |
| Pin each shard's log position | The store keeps only a record's last change, and a copy has no history. Not built |
| An image is a record of the shard, logged ahead of the change | Chosen. Replication, repair and compaction need know nothing of it. It costs one more entry for an object's first change, and a sweep afterwards |

A new primary scans in another order, so it begins the shard again and the command drops the repeats. That also freed
the host from remembering what had been read.

The moment of the cut still needs every primary to stay put, for about one round trip. To outlast that too, a new primary would have
to inherit the pause and hold back reads as well, and the pause could then pass half a second. So that failure stays: it comes at once,
before anything is read. The round before it is timed, and a slow host is waited for without pausing anyone.

During a handover, a record at the old holder may be the object or a deleted object's remains, and hosts learn which at different times.
So the host that makes the cut fixes which lists count, and each such record is checked against its later holders as they were at the cut.

## The restore

The configuration closes the group, and not each cluster's controller: so a cluster that is added meanwhile is
closed too, and opening is one decision. A forgotten minted id has left no epoch to exceed. An era solves
that, and also tells the rewritten records from the rest without a new field.

Part of a backup is restored by the same steps, and closes the whole group. Fencing only the chosen objects would have needed
a second protocol, for a command that is rare and that nobody should find convenient.

## Counting a class

Counting at each commit needs the old record's kind and size, and a new primary has no count to start from. So each host
goes round its changed shards instead, reading only heads, in 0.2% of its thread.

## Measured

Two clusters of three hosts, about 90 ms apart, with 1,024 shards a class, under the standard workload. No hold was lost, and no answer was wrong.

On 8 cores of a machine at a load of about 30, with 78,000 objects (330 MB) and 750 activations a second. The ranges are over
three or four backups in a row, and are rough. The steady p99 was 8 ms.

| Reading | Took | The command's CPU | Local p99 in the worst 5 s |
|---|---|---|---|
| Two or three calls and three commits for each shard; hosts without the cache | 8.6 to 12.8 s | 15 to 17 s | 27 to 104 ms |
| Small shards share a call, one commit fewer, commits in slices, a sync every 2 MiB; the cache has seen a backup | 5.1 to 6.9 s | 8.5 to 9.3 s | 24 to 37 ms |

Both aims are **missed** there: 1.5 times the steady p99, and the speed of the disk, which wrote and summed those 330 MB in 0.5 s.

| Cause | Shown by |
|---|---|
| Cold code, on cores that the hosts share | The hosts' compilers took 1.3 to 8.5 s of CPU in a backup, and the command 9 s |
| A host reads on its core thread, and rests at least as long | A profile of one host: the reading's steps were about a fifth of that thread's samples, and it was idle for over half |
| Fixed costs | The command starts and cuts in about 1 s, and every shard costs two commits, even an empty one |

The first second or two also have a spike, of 30 to 110 ms. It is not the pause, during which a test shows grants going on; its cause was not isolated.

`bench/run --only backup --quick`, with 28,000 objects (118 MB) on the same busy machine, also compared the two manners of background work.
Its steady p99 ranged from 10 to 330 ms, so the ratios say little, and it has **not been run on a quiet machine**.

| Reading as | Took, under load | Worst second's p99 | Ratio, where the steady p99 was under 30 ms |
|---|---|---|---|
| `Work.BULK`, eager (chosen) | 4.5, 5.4 and 5.4 s | 32, 49 and 64 ms | 2.9 |
| `Work.HANDOVER`, gentle: one word in `ShardReading.fill` | 7.5 and 9.3 s | 42 and 66 ms | 2.5 and 1.7 |

Gentle reading was slower and left the spike. Idle, the backup took 2.6 to 4.4 s, and the disk alone 0.2 s.

## What went wrong

- The sweep deleted and purged a minted id in one turn, whose end then amended the removed record and left it
  damaged. Every seed of `BackupTest` showed it.
- A host with the group's first configuration, which had no class, and with no leader, made an empty backup and called it whole: there
  was no primary to object. Three of the first 250 random seeds showed it. The host must now be active, and every leader must answer.
- One member that was short of disk or memory failed the backup, in about a quarter of 141 failed readings. Images now go on for 256 KiB a shard, while it is replaced.
- The empty class was expected to cost nothing, and took a third of the time: 2,048 shards, at three calls each.
- A host's restart leaves the rules unmet for a moment. That stopped 9 of 40 simulated restores, with the group closed;
  they now wait.

## What 39,000 seeds found

| Seeds, at commit 93cafe6d | Fault | Now |
|---|---|---|
| 1100867, 1115490 | A host that had just started had its lease, but not yet the controller's log. It counted no shards, and made **an empty backup that looked whole** | Whatever needs the count is refused until it is known |
| 1100010 | A restore purged 512 minted ids of a shard at once. They queued at the standbys and timed out, at every try, so it never ended | A step that fails is tried with a quarter as many |
