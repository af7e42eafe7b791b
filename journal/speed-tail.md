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

## Removing one cause at a time

A throwaway build could switch each suspect off while the load ran, so that variants alternated in one
lab. All figures from here on are at 16,000 activations a second on 300,000 objects, in ms. "p99" is that
of the median second, unless said: a single window's can be three times as much.

The core's thread was 95% busy, as its turns shorten to fill the time, and **27% of it was sweeps**. They
wrote 77 MB a second on each host, beside the clients' 103. With sweeps paused, the median fell from 2.7
to 2.0 and the p99 from 11 to 6.7. Nothing else came near:

| Ceiling tried | Result |
|---|---|
| Two syncs under way at once, in a C program with the same arrivals and bytes on three files | Worse, 0.69 and 1.17 against 0.44 and 0.77: this disk serves one request at a time |
| A file of their own for grants, the same way | Worse, 0.81 and 1.60 |
| Direct writes, the same way | No better, 0.48 and 0.83 |
| Polling the sockets without sleeping; keeping idle processors awake | No clear gain |
| The clients' thread never standing still for the core | None: 2.0 and 8.0, against 2.3 and 7.9 |
| A processor for each of a host's threads | Syncs of over 1 ms became rarer, but the p99 only went from 11 to 9, and later from 7.9 to 7.3 |

Two changes followed.

- **[Sweeps move less, and more evenly](store.md#how-much-garbage):** 30 MB a second, from 70.
- **Small batches queue at the disk.** After each sync the disk had stood idle until the core's next turn.
  Now its thread finds the next batches waiting, and there are 40% more syncs, each shorter. A batch's first
  frame says how many before it had yet to sync, in four flag bits that 0.1.0 ignores, so the format stays.
  The price is that damage in the last 16 batches before a crash, not only the last, can pass for a torn write.

## The ladder

One quiet machine, with windows of 5 s. Variants in lab B and in lab C alternated. The code is that of
`a37f510`, with both changes behind switches; it lacks the later limit of queueing to quick disks.

| | Lab | p50 | p99 | p99 of each window |
|---|---|---|---|---|
| Before both changes | A | 3.6 | 11.3 | 11.8, 11.6, 11.8 |
| Lighter sweeps | B | 2.3 | 7.9 | 8.3, 24.7, 5.7 |
| **And queued batches, as shipped** | B | **1.9** | **5.9** | 12.7, 7.1, 4.8 |
| Lighter sweeps, and [no answer waits for a sync](speed-unsynced-grants.md) | B | 1.2 | 4.8 | 5.3, 14.5 |
| As shipped, with the data on tmpfs | C | 1.4 | 6.0 | 5.6, 6.1 |
| On tmpfs with no collections and the heap touched first; batches not queued, which on tmpfs changed nothing | D | 1.7 | 4.8 | 6.2, 4.9 |
| And no sweeps, roll calls or chores of the shards | D | 1.3 | 3.5 | 5.6, 4.2 |
| With those, at 2,000 a second | D | 0.7 | 3.8 | 4.0, 7.4 |
| [The bare protocol](../bench/peers/README.md#the-bare-protocol), on the disk | | 1.5 | | 2.9 |
| On tmpfs | | 0.8 | | 1.9 |
| On tmpfs, at 2,000 a second | | 0.35 | | 0.66 |
| The floor | | 0.50 | | 0.80 |

The goal here is 1.6 ms.

- **The bare protocol misses it**, at 3.6 times the floor, and even with no disk. It gave 2.9 on another machine too.
  It is a yardstick and no proof: a design that woke its threads less often might do better.
- **Tenure is about twice that.** The disk is a quarter of its median and little of its p99. Collections are
  worth about 1 ms of the p99, and sweeps and chores about as much.
- **About 3 ms is not explained.** It remains on tmpfs, at a light load, with no collections. The compiler was still
  working 3 to 5% of the time, and the generator's threads waited for a processor for a quarter as long as they ran.
  Running the busy threads at a real-time priority should tell, but that run was on a shared machine and showed only noise.

Two doubts. G1 had grown lab B's heaps further than A's or C's, so it collected 0.4 times a second against 1.5 to 1.7,
which flatters the first change and hides some of the disk's cost. And queueing won all three of B's pairs by the
median, but only two by the window's p99. In four later labs, on a machine whose virtual cores waited 120 to 430 s a
run for real ones, it made no difference that could be seen, and the p99 was 9 ms at best.

Those four labs were meant to settle huge pages, whose first touch stalls a growing heap for about 7 ms. Their
whole-run p99 was 12 and 17 ms with them, and 81 and 29 without, but the runs without were also the more contended. They stay.

A read of a record that is not in the page cache still holds the core's thread.
