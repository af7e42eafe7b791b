# Commands ran far past their time limits

**Found by** a model tester: under faults, `history erase --timeout 20s` ran for 90 s.

**Cause.** There are two.

1. The limit was looked at only between calls, and a call to a frozen host takes 75 s. `--wait-limit` of the configuration's commands had the same fault, and `lab up --timeout` with 30 s.
2. An erasure's time began only after its deletions, and each that cannot reach its cluster is repeated for 15 s or more.

**Fix.** `HostClient.within` ends every call 5 s after the command's deadline, with a failure that nothing repeats. Those 5 s let a last round say what is awaited. A pause between repeats can add 10 s.
An erasure has its limit anew for each deletion, and then for the hosts' logs. So the second cause is by design: the whole can take longer than the limit.

**A first form failed.** The time ran from the start, and stood still only for deletions that succeeded. The table is of that form. A second model tester put two names of a frozen cluster before a good one, which was then neither erased nor named.

| On real hosts, with `--timeout 20s` | Before | After |
|---|---|---|
| A cluster is frozen, and 15 s later the host of `--host` | 91 s | 28 and 29 s |
| Three names of a frozen cluster | 50 s | 27 and 28 s |

A repeat then erased them all. The other two commands were tried only against sockets that do not answer.

**Not taken.** One deadline for the whole erasure. 6,400 names took 123 s on a busy machine, with `--timeout 40s`. A repeat deletes each again, so it would stop at about the same name every time.

**Cost.** A limit that is shorter than the taking of an owned object now cuts that short, where 0.4.0 let it run. The command names the object, and asks for a longer limit.

A third model tester saw no erasure exit 0 with anything left. With a cluster that stayed frozen, the last line said that the objects were deleted though one was not. That is older, and open.

**Tests.** `ErasureTest.aFrozenHostIsNotAwaited…`, `WatchTest.aHostThatFreezesIsNotAwaited…` and `FrozenHostTest`. Before, they failed after 75, 75 and 30 s. `ErasureTest.aNameThatRunsOutOfTime…` fails with the first form.
