# The slowest requests

## The problem

At half of the greatest load, local p99 should be within twice the floor of two round trips and a
synced append, which is 0.9 ms here. It was about twenty times the floor, with single seconds far
worse. A change commits on all three members, so a stall of any one is everybody's.

Unless said otherwise: three hosts on a quiet 32-core virtual machine, one run each. Only large
differences count.

## First guess: the collector

The standard workload at 10,000 activations a second, then cycles with 4,000 in flight; 10 s each,
after only 8 s of warming up, and with no ahead-of-time cache.

| | Resident at start, MiB | Local p50, ms | p99 of the median second | p99 | Cycles a core-second |
|---|---|---|---|---|---|
| G1 | 207 | 4.0 | 15 | 61 | 15,100 |
| **G1, huge pages** | 230 | 2.9 | 11 | 26 | 16,500 |
| ZGC | 319 | 3.3 | 31 | 172 | 18,000 |
| Shenandoah, huge pages | 310 | 2.6 | 12 | 21 | 13,600 |
| Generational Shenandoah, huge pages | 368 | 3.4 | 18 | 85 | 15,300 |
| The same, starting at 1 GiB | 364 | 2.8 | 12 | 20 | 19,900 |

Wrong: no second of any run had a p99 under 7 ms, even with collectors that hardly pause, and those
start 100 MiB larger. G1 stays. Huge pages cost an idle host 9 to 20 MiB (153 to 173 after two
minutes, on a busy machine).

G1's pauses did have a cheap cure. Its age table showed that of 12 to 22 MB copied each time, about
2 MB was new; the rest was index, copied again for up to fifteen collections. Promoting after one,
and keeping recent heads as bytes in one array, took pauses from 3.4–7.6 ms to 3.3–3.5 ms.

## Second guess: the disk

Wrong too. Timed one by one on a busy machine, syncs took 0.27 ms at the median and about 1 ms at p99, even in seconds
whose activations had a p99 of 70 ms. With all data on tmpfs the waits were [the
same](speed-unsynced-grants.md).

## Third guess: the one thread

At 10,000 a second the core thread is about 80% busy, since calls come one at a time on many
connections. By a profile on a busy machine, `send`, `recv`, `epoll` and waking the disk thread take 40% of it, and
reading records 8%. Batches grow as the load does, so it goes on to 27,000, but each turn gets
longer, and a commit needs several turns on three hosts. Any extra work tips it into a queue. So:

| Found | Change |
|---|---|
| A sweep of the store took up to a third of the thread, however little the clients wrote | It keeps pace with their bytes, in steps from 32 KiB |
| Each new segment, eight times a second, visited all 3,072 replicas to size a checkpoint | The size is counted as it changes |
| Every turn read the disk's free space from the system: 5% of the thread | At most every 10 ms |

With all of the above, at 13,500 a second on 300,000 objects:

| | Local p50, ms | p99 | p99 of each second |
|---|---|---|---|
| Before | 6.8 | 85 | 20 to 150 |
| After | 4.0 | 20 | 13 to 31 |

The first run also waited for the machine's own processors, and an earlier one of the same code, on
another machine and with other timing, had a p50 of 6.4 ms and a p99 of 17. So the median has
improved, and a gain at p99 is not proved.

## Tried and dropped

Flushing the links between hosts before the clients' connections, in each turn, should have saved
every commit two short waits. Side by side on a busy machine the medians were 13.95 and 14.02 ms.

Once, after an overload on a busy machine, G1 shrank the heap to 190 MiB and then marked without a
break, pausing five times a second. A fixed marking threshold was the guess at a cure, but the state
did not come back with or without it, so the options stayed.

## Timing every stage

So far nobody had followed a request. In a throwaway build, every process wrote a clock reading at each
hand-over into a mapped file. One machine has one monotonic clock, so the files could be joined by
object, position and batch, for 98% of activations. The path shown is through the backup that answered
last. Means in µs, at 13,000 activations a second on 300,000 objects, over 7 or 8 s:

| Stage | Before: middle tenth | slowest 1% | After: middle tenth | slowest 1% |
|---|---|---|---|---|
| The generator's timer, and the client until it sends | 222 | 595 | 181 | 481 |
| Until the primary's core has the request | 453 | 1,295 | 306 | 1,597 |
| The grant itself | 16 | 26 | 15 | 21 |
| Until it is in a batch | 539 | 4,182 | 45 | 603 |
| Until the backup has read it | 691 | 2,210 | 196 | 986 |
| For the backup's previous write to end | 598 | 2,705 | 426 | 1,418 |
| To the disk's thread and back | 331 | 911 | 139 | 624 |
| Write and sync | 498 | 1,232 | 524 | 919 |
| Until the primary has read the answer | 537 | 1,487 | 214 | 799 |
| The primary's own sync, and the commit | 105 | 926 | 18 | 195 |
| Until the client has the grant | 455 | 1,556 | 251 | 800 |
| **All** | **4,444** | **17,122** | **2,316** | **8,441** |

The work is 16 µs. The rest was ten waits for a turn of some core, each turn as long as the system calls
of some twenty connections, and a queue that nobody had suspected: a link allowed three batches under way, and
a backup answers only after two syncs' time.

| Change | Why |
|---|---|
| Sixteen batches may be under way if they are small | A change waited for an answer to an earlier batch before it was even sent |
| Game servers' connections have [a thread of their own](one-thread.md) | The core's turns went from 4,500 a second to 20,000 |
| Frames that nobody waits for start no write, up to 128 KiB or 50 ms | A sweep forced a sync every millisecond. At 400 activations a second a host made 1,730 a second during one, against 1,280 with none |
| A sweep's step is about 30 µs, and grows only when the thread has no gaps | It took up to half a millisecond in every turn. Paying its debt by instalments, the first try, left 80 steps a second over 0.4 ms; now 1 to 3 are |

| At 13,000 a second | Local p50, ms | p99 | Cores, three hosts |
|---|---|---|---|
| Before, three runs | 3.7 to 4.5 | 14.1 to 14.8 | 3.7 to 4.0 |
| The wider window, one thread | 3.3 | 9.4 | 4.2 |
| Two threads, the old window | 3.9 | 15.2 | 5.4 |
| Both | 2.2 | 8.6 | 5.7 |
| Both, and short steps; four runs of one lab | 1.9 to 2.3 | 4.9 to 7.1 | 4.9 to 5.3 |

The rows are from three virtual machines of one kind. All but the first have the lazy writes, and
some the short slices that are described below. The last had a longer and harder warm-up, and its p99 fell
from run to run as the compiler finished; the table of stages is its first and worst. On a fourth
machine, whose own processors were contended and whose syncs took up to twice as long, nearly the same
code had a p99 of 15 to 22 ms.

The benchmark itself offers half of whatever a build sustains, so a faster build is asked for more.
`bench/run --quick --only latency`, one run each on a fifth machine, with other work of that day included:

| | Greatest load | Local p50, ms | p99 | Times the floor |
|---|---|---|---|---|
| `c69bad9` | 21,700 | 11.0 | 31.7 | 36 |
| `c5261cc` | 29,400 | 3.2 | 10.4 | 9.5 |

That machine was contended too, three times as much in the first run, which overstates the gain: on a
quiet one the older code had a p99 of 20 ms.

## More wrong guesses

- **Short time slices.** A thread woken on a busy processor can wait 4 ms for the clock's tick, and from
  Linux 6.12 `sched_setattr` lets it ask to go first. Two noisy pairs of runs seemed to show a gain. On a
  quiet machine, alternating, p99 was 7.1 and 5.6 ms with it, and 6.0 and 4.9 without. Twelve hosts on six
  cores had 54 and 48 ms with it, and 28 and 37 without. It was removed.
- **Another way to sync.** Three writers overwriting 4 KiB, p50 in µs: `write` and `fdatasync` 297,
  `O_DSYNC` 296, `O_DIRECT` with `fdatasync` 311, with `O_DSYNC` 272. Direct writes saved about 20 µs of
  CPU, but would leave every fresh record out of the page cache, to be read on the core's thread.
- **No huge pages.** The first touch of one took 0.15 ms at the median and 7 ms at p90 on these machines,
  and pauses reached 60 ms while a heap was growing. But once warm, p99 was 8.1 and 8.6 ms without them.
- **The generator's page faults.** It takes 11,000 a second, with or without touching its heap first.

io_uring was not built. By a profile, a socket call's cost is TCP and waking the receiver, which a ring
does not save; entering the kernel was under 1%.

## What stands between the figure and the goal

The goal is 1.8 ms at p99, and the median is still above it.

- **The disk is half of the median.** The floor's writer sends a few bytes to an idle file. Here three
  hosts put 400 MB a second through one device, so a sync takes 0.45 ms, and a change first waits about
  as long for the one under way. Starting it sooner would cost recovery its proof that all earlier
  batches had synced.
- **The floor does not see stalls as an arrival does.** It asks again only when answered, so a slow sync
  counts once. Some host was in a sync of over 1 ms for 1 to 5% of the time, and everything that arrives
  meanwhile waits, since a change needs all three.
- **The slowest 2%**, by the longest stall that each met, over the four runs: a slow sync 16 to 53%, a
  collection (3 ms, every 3 s on each host) 15 to 22%, the generator itself 4 to 13%, and no stall at all
  6 to 35%. The rest met chores that run once a second for about 1 ms, or a late disk thread.
- **An unbatched commit still puts threads to sleep about 17 times**: four for the primary's core, two for
  each backup's, and three for each disk thread. With twelve hosts on six cores the disk threads were
  over a quarter of the CPU, socket calls a sixth, and the core's own code, run from cold caches, a
  third. Nothing here lowered that much. Syncing on the core's thread would save perhaps a seventh, but
  a sick disk would then stop its heartbeats.
- A read of a record that is not in the page cache still holds the core's thread.
