# Damage in two places still costs a replica

**The problem.** A replica is dropped if a frame and its echo are both ruined, or a committed change and its line in the ledger ([the earlier fix](bugs/storage/ruined-frame-loses-shard.md)). Each pair lies in neighbouring pages, so one bad stretch can take both.
The replica is then copied again. Its shard is lost only if that happens on every disk before any repair, and is then refused, never served older.

**No layout closes it.** Whatever a disk keeps of a frame lies in some set of pages, and damage can take just those. The store then knows that a frame is gone, but not whose it was or which record it changed.
A run in which it was a later save of any one record looks the same, so none of that replica's records can be served. More copies only raise the number of pages that must fail together.

**The attempt** was to raise that number, by a copy that no short stretch reaches. Both patches are in [`experiments/far-copies`](../experiments/far-copies). Neither needs a new format, as the search after damage already reads 8 MiB ahead.

A model measured the store alone in the simulator: 200 to 3,200 random calls, a rest, and one garbled stretch at a random place. Each cell is of 300 runs.

| Runs that lose a replica | 1 page | 2 | 4 | 8 | 32 |
|---|---|---|---|---|---|
| As it is | 0 | 149 | 173 | 186 | 186 |
| Every echo and line again, 64 KiB later | 0 | 32 | 40 | 46 | 72 |
| Every line, and the echoes of what has still not committed | 0 | 34 | 46 | 52 | 80 |

| Bytes of log for a save, 50 to a sync | No state | 100 bytes | 1,000 bytes |
|---|---|---|---|
| As it is | 205 | 306 | 1,206 |
| Every echo again | 331 | 430 | 1,330 |
| Only what has not committed | 239 | 339 | 1,239 |

The second form gains nearly as much for a quarter of the bytes. What is left is probably the log's last 128 KiB, which has no later place; these logs are short. That was not traced.

**Why it is not in the product.**

- It narrows the hole about fourfold on each disk, and does not close it. An idle log's last frames, which hold its latest terms, stay as exposed as before.
- Each save copies its front once more and looks at its replica once more. That CPU was not measured.
- It broke two of the store's 200 tests. `recordsThatAreCreatedAndDeletedLeaveNothing` found 1.35 MiB on the disk, against a bound of 1; by reading, what is left at rest depends on where the last compaction fell.
  `noneGoesUnnoted` met 100 losses where it wants over 100. Both would have to be replaced by tests as strict.

**What is left to try.** The second form, with those two tests replaced and the request path timed. For the log's end, a mark could copy more than its last page when the log rests.

`BadStretchTest` is expected to fail, and passes with the second form.
