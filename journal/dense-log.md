# A dense host's log: compactions that keep up

**Problem.** In the [second run on 60 machines](dense-runs.md), the median host's files grew from 10.8 to 18.6 GB in seven minutes, past its 16 GiB of memory.
The report named one disk that passed its strict bound of 2,048 MiB. The readings of each second show 12, and all in one way.
Free space stood at 2,255 MiB for up to 70 s while the held files were used up, fell below the bound, and rose by 2 to 5 GB when a compaction ended at last.

**What was live.** About 5.5 GB *(est.)*: a million replicas of objects, standby copies, and several million entries of the directory. Held files took about 1.5 GB, and the rest was garbage.
Hosts that were neither overloaded nor copying levelled off near 14 GB, which is what the rules allowed. The gauge `disk_live_bytes` now tells.

**Roofline.** Clients add about 30 MB a second. Moving as much again should cost the shards' thread two checksums and a copy, or under 2% of a core *(est.)*.
In that run's profile compaction was about 6% of the thread, and reads and questions to the page cache were 14%, a part of them its own.

## Causes

| | Why it fell behind | Now |
|---|---|---|
| Cold reads | It fetched 32 records and then waited for a turn of the thread, even in a hurry | Other threads read up to 8 MiB at once, into the buffer that the moves are made from |
| Steps | A step ended by the clock, or after 256 KiB in which each read counted as 1 KiB. Among records of 130 bytes it wrote a ninth of its budget | Once 4 MiB are owed, or any in a hurry, a step writes them |
| Pace | It wrote one byte for each of the clients'. Unless the segments were under 40% full, they added more than it freed | The pace follows from what it will free, up to three to one |

The rules allow as much garbage as records. [Half of that](../experiments/less-garbage/README.md), for a log that would outgrow the page cache, was built too, and lost.

## What each gains

`DenseLogTest` is such a host at 1/80 of the size. Files are counted over the records, of which 0.7 are held files; a large store holds 0.25. Each cycle saves 3.3 KB.

| | Files at most | Written a cycle, KB |
|---|---|---|
| **The new pace** | 3.03 | 6.8 |
| Half the garbage, at the old pace | 3.16 | 6.8 |
| Both | 2.74 | 9.1 |
| Both, and always three to one | 2.65 | 9.0 |
| Both, and old segments first | 2.75 | 9.1 |

So a smaller allowance does nothing by itself. Near a bound of 32 MiB, the old build went down to 22 MiB, and the new one stays above it.

[The store alone](../experiments/store-alone/README.md), with `-Ddense=true -Dstate=1536 -Drecords=250000 -DquotaMiB=5000 -DmappedMiB=0` and 50 cycles a sync. One run each, side by side on a crowded machine, with a warm cache.

| For a cycle | Shards' thread, µs | Disk and read threads, µs | Written, KB | Files over records |
|---|---|---|---|---|
| Before | 22.2 | 9.0 | 7.5 | 2.55 |
| Reads on other threads | 17.4 | 15.0 | 7.5 | 2.55 |
| And half the garbage | 18.6 | 19.1 | 11.3 | 1.93 |

The reads moved, and got no cheaper. A quarter less disk costs half as many bytes again.
A small log, flat out, is unchanged on the shards' thread (9.8 and 9.9 µs before, 10.3 and 9.9 after) and takes 0.4 µs more on the others.

## On real machines

A run on 60 had half the garbage too, and mostly a fifth of the load. Files levelled off at 10 to 12.7 GB, and the least free disk was 11.6 GB.
But compactions hardly paused. Each host ended one every 10 to 25 s, and its reading threads took 0.06 to 0.15 cores on machines that were short of them. Many reads went to the device even with 8 GB of files; why is not known.
With two saves a cycle and garbage spread evenly by an import, the small host shows the trade: compactions write 10.4 KB a cycle against 5.4, for a tenth less disk. So the old allowance is back.

With that, 276 hosts were offered the whole target for six minutes. The median host's files went from 8.9 to 14.1 GB and the largest reached 19, with what retirements and lost racks added.
The least free disk was 5,342 MiB, so no bound was passed. But the files still outgrow the page cache, and the reading threads take about 0.1 cores.

## Other reads

None of these was timed by itself.

| Change | Why |
|---|---|
| The last two answers of the page cache are kept | Asking is itself a read. A grant made four system calls, and makes two |
| Copies and scans are read ahead, into buffers | A copy made up to four calls for a record. A scan, as in a handover, waited for the device at each cold key |
| On a cold log, the scrub and a copy's first page wait elsewhere | One read behind a busy device can outlast the 130 ms after which a host counts as silent |

## Not taken

| Option | Why |
|---|---|
| Mapping every file | 21.1 µs against 26.1 in one pair of runs, but mostly in compaction's reads, which have left that thread. The whole log would count as resident, and each miss would stop the thread |
| Reading condemned segments in order | It must hash and look up every dead frame. Moving by rows also joins a head to its body, and keeps a replica's records together. Not built |
| Moves that a replay applies, so that each segment is freed at once | About 1.3 GB less of 12 *(est.)*, for a change in what recovery relies on. It is the next step: a checkpoint is a quarter of what a dense host's compaction writes |
| Taking every segment that is under half full | A third fewer checkpoints, but only 6% fewer bytes, for 7% more disk |
| Always three to one | 3% less disk, for bursts that are not needed |
