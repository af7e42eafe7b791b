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

## What it is: the one thread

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
improved, and a gain at p99 is not proved. **The goal is missed tenfold.**

## Tried and dropped

Flushing the links between hosts before the clients' connections, in each turn, should have saved
every commit two short waits. Side by side on a busy machine the medians were 13.95 and 14.02 ms.

Once, after an overload on a busy machine, G1 shrank the heap to 190 MiB and then marked without a
break, pausing five times a second. A fixed marking threshold was the guess at a cure, but the state
did not come back with or without it, so the options stayed.

## What is left

- Moving clients' sockets to a second thread is the next thing to try. It reverses [one
  thread](one-thread.md), and trades CPU a cycle for shorter turns.
- At 300 activations and 500 saves a second, three hosts use 1.4 cores, over half of it in the
  kernel: nothing batches, and each change wakes a dozen sleeping threads. Nothing here changed that.
- Cycles are bound by cache misses, spread thinly: the index 9%, a shard's own objects about 12%,
  reads 5%, the key's hash 3%. No one cure would double the figure.
- A read of a record that is not in the page cache still holds the thread.
