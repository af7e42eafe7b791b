# Runs of the audit

Both runs had TLS and all 34 parts, on a machine with several times more work than cores. No call had a second owner, a lost write or a
duplicated item. The counts leave out the calls of `tenure load`.

| Commit | Seed | Calls | Result |
|---|---|---|---|
| b2119f28, with priority on 24 cores | 42001 | 505,011 | 33 passed. `repair` **failed**: it refused about 285,000 activations where 1.5 million local ones were granted, and three objects were served later than the 30 s allowed |
| 0833cb66, with no priority | 41001 | 499,777 | 28 passed. `main`, `repair`, `java` and `retirement` **failed** with late or refused calls, which were not traced. `cut` showed [a bug](bug-backup-gives-up-on-its-host.md), and `stranger` had [an outdated rule](bug-K10-blank-host-joins-foreign-group.md) |

`repair` keeps its rule against refusals only with enough CPU, and 0.3.1 needs [twice as much](cost-of-the-fixes.md) as 0.3.0.
[Healthy hosts are still set aside](bug-busy-spell-sets-aside.md) now and then.

`bin/test-upgrade` passed from 0.3.1 at 57eb3eac, with 300,000 calls. `bin/test-refusal` passed with 0.2.0 at that commit, and with 0.3.0 shortly before it.
