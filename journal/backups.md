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

What changes after the mark is kept in the primary's memory. In the log it would outlast a failover, but every
replica and compaction would have to know of it. The price is that a backup fails if a shard changes its primary
before it is read, which grows likelier with the size of the group.

A cut waits for handovers to finish. During one, a record at the old holder may be the object or a deleted
object's remains, and hosts learn which at different times.

## The restore

The configuration closes the group, and not each cluster's controller: so a cluster that is added meanwhile is
closed too, and opening is one decision. A forgotten minted id has left no epoch to exceed. An era solves
that, and also tells the rewritten records from the rest without a new field.

## Measured

A lab of two clusters of three hosts, 100 ms apart and started without the cache, under the standard workload at 300
activations a second. It had 33,000 objects with 101 MB of state. The machine's 32 cores were shared, at a load of
50 to 70, so these are rough. No hold was lost, and no answer was wrong.

| Backup | Pause | Took | Local p99 in the worst 5 s | In the 5 s windows around it |
|---|---|---|---|---|
| Pages of 512 KiB, 16 in a cluster at once; the hosts' first | 169 ms | 11 s | 93 ms | 7 to 16 ms |
| Pages of 128 KiB, two for each host; the hosts' first | 158 ms | 11 s | 69 ms | 4 to 11 ms |
| Their second | 127 ms | 6 s | 20 ms | 4 to 8 ms |
| Their third | 112 ms | 5 s | 28 ms | 3 to 8 ms |

The aim of 1.5 times the steady p99 is **missed** here. The waits rose for as long as the reading lasted, not just at the
pause, and most while its code was cold. How much of that is the command competing for the same cores is not known.
A restore over the live objects was killed as it began to write, and took 21 s when run again.

## What went wrong

- The sweep deleted and purged a minted id in one turn, whose end then amended the removed record and left it
  damaged. Every seed of `BackupTest` showed it.
- A host's restart leaves the rules unmet for a moment. That stopped 9 of 40 simulated restores, with the group closed;
  they now wait.
