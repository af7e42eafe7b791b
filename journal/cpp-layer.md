# The C++ layer

The layer holds none of the protocol's logic. It ends handles, and leads each event to a callback. The alternatives below were weighed, and not built.

| Choice | Instead of | Why |
|---|---|---|
| Callbacks that run in `poll` | `std::future`, coroutines | A future invites a blocking `get` on the thread that must poll. Coroutines need C++20 |
| `Result` | Exceptions | Engines often turn exceptions off. The example is built so in the checks |
| A call that cannot start fails at the next poll | A returned code as well as a callback | One path for failures, and no callback inside the caller's own stack |
| `~Client` waits for writes, and runs no callback | Not waiting; running them | Not waiting loses last saves. What a callback captured may be gone by then |
| `poll` stops at the first call that was made during it | Draining the queue | Callbacks that write again could keep one frame going for ever |
| `snapshot()` copies | A view | The C interface's bytes last only until the thread's next `tenure_describe`, so two views in one expression would dangle |

The conformance adapter is part of the address-sanitized build that `native/check` makes anyway, behind a lock. All 24 tests passed at their first run, in 60 s.

## Trying to make it duplicate an item

Six game processes fought over 60 objects in three real clusters, with leases of 4 s and timeouts of 0.3 or 4 s. They took, waited, cancelled claims, went 6 s without polling,
and closed with saves under way, while hosts were killed and paused, clusters cut off and games frozen. Each write appended a unique token.
The checks were that `is_owned` was never true after a later grant was seen, that no version was acknowledged twice,
and that the final states held each acknowledged token once, each unknown one at most once, and no refused one.

Two runs of 170 s broke none of them: 7,956 grants, 6,904 cancelled claims, 64,616 acknowledged writes, and 96 that were at first unknown. Of 431 saves made just before a close, 428 succeeded and 3 ended unknown.
With 6 s added to the lease on purpose, the same checks reported 40 violations; those that were read were all two owners.
