# What the fixes of 0.5.0 cost

`bench/run --quick --only cycles`, old and new in turn, on 32 AMD EPYC cores that ran nothing else, on shared hardware. No call was refused. Each cell has the three runs in order, in cycles per core-second.

| Change | Old | New | Medians |
|---|---|---|---|
| All fixes: 76f23d58 to 19133ac7 | 13,040; 14,530; 13,920 | 10,920; 11,810; 12,030 | **−15%**, and below the old range |
| [Random request numbers](bug-put-back-reuses-sessions.md) alone: 0b0a83df | 11,230; 14,070; 14,700 | 12,050; 12,730; 10,330 | −14%, but inside the old range |
| [Explaining a slow call](explaining-a-slow-call.md) alone | See there | | None shows |

Most of the loss is on the shard thread, which went from 48 to 55 µs a cycle.

The random request numbers are the suspect, and are not convicted: one of the old runs was as slow as the new. They add only about six bytes to a claim and a head, which would not explain 7 µs. So look for something that is quick only for small or neighbouring numbers. That has not been profiled.

Protected objects, TLS and a light load have not been timed.

## The rolling upgrade

`bin/test-upgrade` ran once from 0.4.1 to 8a938a53, with its 16 hosts on seven cores of a busy machine. All 301,656 calls kept every promise, and the test **failed**: it allows no `UNKNOWN`, and there were two.

One was an activation under way as its cluster was retired. The other was a release beside a restart, which succeeded, and whose repeat was `STALE_EPOCH`. Both took under half a second. Whether 0.4.1 alone does the same on so few cores was not tried.
