# The usual call takes one quick turn

## The problem

A cycle cost 70 to 85 µs on three replicas, and no method was dear. An activation passed through `Activations`, `Home`, `Waiters`, `RecordTurn`, `SeatRecord` and `Grants`, which each ask whether something unusual is the case. As a rule nothing is.

A model measured 76f23d58 with [a build of unsafe switches](../experiments/request-path-bounds/README.md), flipped at random in running hosts. One standard error was about 4 points.

| Alone | Quiet machine, % | Busy machine, % |
|---|---|---|
| **A fused call**: one object, with a flat request and head | −14, −20, −15 | −15, −14 |
| The same, prefetching rows and shards | −18, −19, −14 | −15, −13 |
| Backups log each batch whole (a bound) | −19, −15, −16 | −17, −15, −13 |
| Fewer signing rounds on a full host | −5, −7, −1 | 0, 0 |

That fused call skipped the meters, TLS rights, deadlines, the checks of ids and lost shards, backups' cuts and write-and-release.

## What was built

`QuickCalls` serves a dated activation of a free object, a write, a write that releases, and a release. `QuickTurn` takes the key, reads the head flat, commits, and waits for the voters. Both use the rules in [`Ownership`](head-rules.md).

- **It only says yes.** Anything else goes the full way before a change is made, so each refusal has one implementation.
- **A head is plain by a list of what it may have.** A field that is added later sends its record the full way by itself.
- **It begins inside `ObjectCall`, once the session is checked.** So rights, meters, deadlines, admission and the slow log are the same code for both paths. It commits through `ServedShard`, so a backup's cut sees the change.

Protected objects, objects with letters, writes in a class with history, grants of states over 4 KiB, undated claims and anything contended go the full way.

## How the two paths are kept alike

The design was to compare the heads that both paths would write. Something stronger turned out to be easy: the quick path schedules the same events as the full one. So the simulator draws a path for each call from dice of its own, three in four quick, and `QuickPathTest` runs a seed once each way. Every batch between replicas, every event's time and every answer must be equal. That catches a missing countersignature too, which no head would show.

One case needed care. A record that must come from the device would have been fetched twice, once by each path. The quick turn now leaves the key with the fetch, and the full turn queues behind it.

## What it gained

`bench/run --quick --only cycles`, in turn on 32 EPYC cores. Neighbours disturbed four of the six runs, as the last column shows.

| | Cycles a core-second | µs a cycle; on the shard loop | Activation p99, ms | Seconds that the CPUs were kept waiting |
|---|---|---|---|---|
| Before | 11,420 | 87.9; 56.1 | 48 | 6 |
| | 7,708 | 130.0; 75.8 | 67 | 84 |
| | 9,098 | 110.2; 67.7 | 42 | 76 |
| Quick | 10,780 | 93.0; 56.6 | 37 | 61 |
| | 11,850 | 84.6; 53.3 | 30 | 46 |
| | 12,480 | 80.3; 49.9 | 28 | 0 |

The medians differ by 30%, which the disturbance flatters. **The two quiet runs differ by 9%,** and that is the fair figure. TLS, write-and-release, large states and light loads were not timed.

In one profile each on a busy machine, `record`, `ownership` and `move` fell from 13% of the CPU to 9%. The garbage stayed at 20 KB a cycle.

## Not built

- **A flat request.** Parsing requests is 2.4% of the CPU, and a flat reader would still copy the state. It would need a second form of the rights, the operators' log and the meters, to save about half of that.
- **Tables in place of each shard's objects.** See [below](#what-tables-could-gain).

## What tables could gain

The design estimated 5 µs of 60 from putting each shard's progress in one `long[]`, and had not measured it. The profile after the quick path gives these shares of the CPU.

| Class | % |
|---|---|
| `Tail`, `CommitMachine`, `Primary` | 3.8 |
| `BackupProgress`, `Link`, `OwnSyncs` | 2.7 |
| `BatchReader`, `Backup`, `Replicas`, `Replica` | 2.0 |
| `ShardLookahead`, which hides their misses | 0.4 |

That is all of their work, of which a table removes only some waits for memory. A flag in place of the walks in `Members` saves no miss, as the same call goes on to wake each backup. The model's own trial with six shards, where those objects never leave the cache, gained 4 µs. An [earlier try](speed-cycles.md#more-failed-tries) with fewer objects gave 7% in one race and nothing in the next. So about 3% is to be expected, below what whole runs can show, in classes that logging whole blocks would rewrite. It was not built, and belongs with that change.

The largest shares are now the store (26%), the disk's threads and their kernel (14%) and the network (17%).
