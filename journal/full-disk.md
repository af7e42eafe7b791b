# A disk that something else fills

The store stops taking writes well before its disk is full, but another program can take the rest. Then
the next small write, such as a vote, failed and stopped the host. Hosts that share a cause, such as a
log that runs away, would all stop together.

| Option | Outcome |
|---|---|
| Report the failure to the core | Every writer (the log, Raft, identity, configuration) would need its own way to undo |
| A reserve file alone | Whatever filled the disk takes the reserve's space too |
| Wait in the disk's thread | The core already copes with a slow disk. But with every voter waiting no session opens, so callers see timeouts and not the cause |
| Spend a reserve, then wait | Chosen |

Only the write is repeated, never a failed sync: a second one could succeed without the bytes.

Three real hosts on a 200 MiB `tmpfs` that `cat /dev/zero` had filled went on opening sessions, activating and
releasing, and refused writes with "its disk is nearly full". One was killed and started again on the full
disk with no reserve. Writes resumed 1.7 s after the filler was deleted, and every saved state was there.

The simulated disk has no reserve, which is the worse case. One full disk in three still stops its host, as a
failed sync would.
