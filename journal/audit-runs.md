# Runs of the audit

## During 0.4.1

These ran with TLS on four cores, which a second lab or a build often shared. No call had a second owner, a lost write or a duplicated item.

| Commit | Seed | Parts | Result |
|---|---|---|---|
| ab73a733 | 41003 | `retirement`, `log`, `full-disk`, `stranger`, `abandon`, `recover`, `late-export`, `seal`, both of `second-cluster` and of `unrecorded`, `keeper`, `take`, `trade-login`, `calls`, `last-write`, `parity`, `spread` | Passed |
| ab73a733 | 41003 | `main` | **Failed** |
| ab73a733 | 1 | `sole-voter`, `refounded` and `minute`, as tightened since | Passed |
| ab73a733 | 1 | `minute-retired`, `minute-unaided` | **Failed**, and passed once changed |
| 6209f9f5 | 41003 | `cut`, `data`, `cascade`, `overload`, `sick`, `give-up`, `drain`, `roaming`, `handover`, `stranded`, `shortage` | Passed |
| 6209f9f5 | 41003 | `java`, `backup` | **Failed** |
| 6209f9f5 | 41003 | `parcels` | Passed |

`market`, `native` and `repair` were not run. Nor were those that had passed on earlier commits of 0.4.1: `power-cut`, `forgotten-votes`, `late-restore`, `sectors`, and both of `ledger` and of `stale-survivor`.

| Part | Failure | Circumstances |
|---|---|---|
| `main` | 14 of 32 checks found 5 s without a save, some before any fault. 19 of 769 demands for service failed, those printed as `OVERLOADED` or late | It asks for eight cores, and shared four with nine more hosts |
| `java` | Seven protected objects were served 44 to 72 s after healing, where 30 are allowed | Restarts took about 25 s. A build ran beside it, and under a fifth of the cores' time was idle or at low priority |
| `backup` | One backup with no fault was refused, as its shards did not answer within half a second | A build ran beside it, with the cores as full |
| `minute-retired`, `minute-unaided` | The last save came before the third host had rejoined. In the first, the session also lapsed while the part kept the voters apart | Each restart took 7 to 13 s. The parts now wait 3 s for that host, and say so if the restarts outlast the minute |

Lack of CPU is the likely cause of the first three, but none was run again on quiet cores, so that is not shown.

## Release 0.4.0

All 36 parts ran, with TLS and seed 840417, on 32 cores with a load of 40 to 200. They did not all run on one commit.

| Commit | Parts | Result |
|---|---|---|
| ff3c09e1 | 31 | 29 passed. `main` and `repair` **failed** |
| 77cfaff8 | `main`, `market`, `retirement` | Passed |
| f2eca5d3, after the last fix | `main`, and the other five: `calls`, `last-write`, `parity`, `spread`, `native` | Passed |

**`main`** did not find 2 of 809 writes on the disks. The audit was wrong: both had been saved unanswered and then repeated, and it skipped files that were older than the last attempt.
The data folders had each on three racks, in files that were written before the answer. It now counts from the first attempt.

**`repair`** refused about 181,000 of 1.5 million local activations, nearly all as `OVERLOADED`. It evicted nobody and lost nothing. The load was 140 to 200, but lack of CPU was not shown to be the only cause, and it was not run again.

## Earlier runs

Both runs had TLS and all 34 parts, on a machine with several times more work than cores. No call had a second owner, a lost write or a
duplicated item. The counts leave out the calls of `tenure load`.

| Commit | Seed | Calls | Result |
|---|---|---|---|
| b2119f28, with priority on 24 cores | 42001 | 505,011 | 33 passed. `repair` **failed**: it refused about 285,000 activations where 1.5 million local ones were granted, and three objects were served later than the 30 s allowed |
| 0833cb66, with no priority | 41001 | 499,777 | 28 passed. `main`, `repair`, `java` and `retirement` **failed** with late or refused calls, which were not traced. `cut` showed [a bug](bugs/backups/backup-gives-up-on-its-host.md), and `stranger` had [an outdated rule](bugs/rollbacks/K10-blank-host-joins-foreign-group.md) |

`repair` keeps its rule against refusals only with enough CPU, and 0.3.1 needs [twice as much](cost-of-the-fixes.md) as 0.3.0.
[Healthy hosts are still set aside](bugs/hosts/busy-spell-sets-aside.md) now and then.

`bin/test-upgrade` passed from 0.3.1 at 57eb3eac, with 300,000 calls. `bin/test-refusal` passed with 0.2.0 at that commit, and with 0.3.0 shortly before it.

## Parts for bugs whose first scripts no longer run

Later fixes refuse what ten testers' scripts did on the way to their triggers. These parts reach the same triggers, with the operator's answers given.
A model tester who wrote none of them compared them with the scripts, and five were then tightened. Each has passed with TLS on 0.4.1.

| Bug | Why its script stops | Part |
|---|---|---|
| `K3-shared-sector` | It no longer catches the second write under way | `sectors` |
| `export-misses-handed-over` | It asks for a page as releases before 0.3.1 did | `late-export` |
| `recover-stale-survivor` | A rebuild now asks two questions | `stale-survivor`, `stale-survivor-writes` |
| `recover-two-first-homes` | The same | `forgotten-votes` |
| `retired-restarts-evict` | A restarted voter needs both others, so stalling one elects nobody | `minute`, `minute-retired`, `minute-unaided` |
| `sole-voter-log-block-two-owners` | Two hosts now have two voters | `sole-voter` |
| `late-restore-rewrites-open-group` | Another group's backup needs `--revive-erased` | `late-restore` |
| `old-client-writes-as-stranger`, `old-client-closes-strangers-session`, and the control of `import-splits-atomic-writes` | The same | `refounded` |

They also ran on the releases that had their bugs, with the options that those lack left out.
0.3.0 has no looks or atomic writes, so there `late-restore` read by claims, and `refounded` took a plain backup, with no TLS.

| Part | On | How it failed |
|---|---|---|
| `sole-voter` | 0.3.0 | One rival of 20 was granted the object, under its owner's epoch |
| `refounded` | 0.3.0 | Old HTTP sessions were renewed. A rival was granted objects whose owners' `isOwned()` was true |
| `forgotten-votes` | 0.3.0 | All four names were created twice |
| `stale-survivor`, `stale-survivor-writes` | 0.3.0 | Older states were granted |
| `late-export` | 0.3.0 | An export succeeded with 767 objects of 1,500 |
| `late-restore` | 0.3.0 | One save was undone, and a new object was gone |
| `sectors` | 0.3.0 | The shard was `LOST`, so its second promise was not reached |
| `minute`, `minute-retired` | 0.3.1 | The lease ended after 16 and 29 s, and the last save was `STALE_EPOCH` |

`minute-unaided`, and the atomic writes of `refounded`, stand for runs that passed on those releases too, and have not been seen to fail on a bug.

The parts `ledger` and `ledger-recovery` have the rules of a model tester's checker for transfers, looks and the feed. Their load deletes nothing, and gives nothing up.
