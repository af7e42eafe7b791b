# What the fixes of 0.5.0 cost

`bench/run --quick --only cycles`, old and new in turn, on 32 AMD EPYC cores that ran nothing else, on shared hardware. No call was refused. Each cell has the three runs in order, in cycles per core-second.

| Change | Old | New | Medians |
|---|---|---|---|
| All fixes: 76f23d58 to 19133ac7 | 13,040; 14,530; 13,920 | 10,920; 11,810; 12,030 | **−15%**, and below the old range |
| [Random request numbers](bugs/rollbacks/put-back-reuses-sessions.md) alone: 0b0a83df | 11,230; 14,070; 14,700 | 12,050; 12,730; 10,330 | −14%, but inside the old range |
| [Explaining a slow call](explaining-a-slow-call.md) alone | See there | | None shows |

Most of the loss is on the shard thread, which went from 48 to 55 µs a cycle.

The random request numbers are the suspect, and are not convicted: one of the old runs was as slow as the new. They add only about six bytes to a claim and a head, which would not explain 7 µs. So look for something that is quick only for small or neighbouring numbers.

Protected objects, TLS and a light load have not been timed.

## The profile

`bench/run --quick --only profile`, 76f23d58 and a build just before ddbf8974 in turn, on the same kind of machine. Microseconds a cycle, in the order of the runs.

| | 76f23d58 | New |
|---|---|---|
| All but the compilers | 121; 122; 93 | 89; 115; 92 |
| The shard thread | 78; 80; 61 | 58; 73; 58 |
| Reads of the log by system call | Under 0.9 | 2.6; 3.7; 2.6 |
| `Members.whyOneObjects` | Under 0.9 | 1.7; 1.9; 1.8 |
| The hooks for slow calls, as a share of the shard thread | | 0.7%; 0.5%; 0.4% |

**The 15% did not repeat.** Each run had one of two speeds, 30% apart, whichever the build. Three runs of each build cannot tell that from a change. At the same speed the builds cost the same. Two runs each on a busy
machine agree: 94 and 93 µs on the old shard thread, and 87 and 101 on the new.

- **The request numbers are cleared.** No method that handles them grew.
- **One cost is real.** Since [a fix](bugs/storage/unmapping-closes-a-file.md), compaction's threads read each record with a system call. They use the mapping again now. That change has not been timed by itself.
- `whyOneObjects` has not changed. Its time is its own and not its callees', so it is probably the first to miss the cache for a shard's members.

**A false lead.** Both profiles put 5 to 9 µs in `BootClock.nanos`, under calls that should find the clock standing still. Those samples end in the native call's stub, some with the checksum's stub beneath it, so
the profiler seems to unwind stubs wrongly. The samples that do reach `clock_gettime` are 0.3%, and all come from `freshNanos`.

## The rolling upgrade

`bin/test-upgrade` ran once from 0.4.1 to 8a938a53, with its 16 hosts on seven cores of a busy machine. All 301,656 calls kept every promise, and the test **failed**: it allows no `UNKNOWN`, and there were two.

One was an activation under way as its cluster was retired. The other was a release beside a restart, which succeeded, and whose repeat was `STALE_EPOCH`. Both took under half a second. Whether 0.4.1 alone does the same on so few cores was not tried.
