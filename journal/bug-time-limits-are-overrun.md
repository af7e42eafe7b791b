# Commands ran far past their time limits

**Found by** a model tester: under faults, `history erase --timeout 20s` ran for 90 s.

**Cause.** There are two.

1. The limit was looked at only between calls, and a call to a frozen host takes 75 s. `--wait-limit` of the configuration's commands had the same fault, and `lab up --timeout` with 30 s.
2. An erasure's time began only after its deletions, and each that cannot reach its cluster is repeated for 15 s or more.

**Fix.** `HostClient.within` ends every call 5 s after the command's deadline, with a failure that nothing repeats. Those 5 s let a last round say what is awaited. A pause between repeats can add 10 s.
An erasure's time now runs from its start, and stands still for deletions that succeed and for the work in the archive.

| On real hosts, with `--timeout 20s` | Before | After |
|---|---|---|
| A cluster is frozen, and 15 s later the host of `--host` | 91 s | 28 and 29 s |
| Three names of a frozen cluster | 50 s | 27 and 28 s |

A repeat then erased them all. The other two commands were tried only against sockets that do not answer.

**Not taken.** One deadline for the whole erasure. 6,400 names took 123 s on a busy machine, with `--timeout 40s`. A repeat deletes each again, so it would stop at about the same name every time.

**Cost.** An erasure that spends its whole time on objects that it cannot delete does not reach the later names. It fails, and asks to be run again.

**Tests.** `ErasureTest.aFrozenHostIsNotAwaited…`, `WatchTest.aHostThatFreezesIsNotAwaited…` and `FrozenHostTest`. Before, they failed after 75, 75 and 30 s.
