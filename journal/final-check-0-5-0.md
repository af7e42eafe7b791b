# The final check of 0.5.0

**It is incomplete, and parts of it failed.** It ran on one machine of 32 cores. Each check had cores of its own, but shared the disk and memory with others.

The code was frozen at d94404c1. Two fixes to the core came after that, bee043fb and 1d072fcf, and then one Java option, in 39080c63. 61bd9b00 is from before the fixes of epochs, of kept records, of due times and of complaints.

| Check | At | Result |
|---|---|---|
| The upgrade from 0.4.1, on six cores | 61bd9b00, d94404c1 | Passed twice, with about 301,800 calls each |
| The upgrade of thirty hosts into cells | 61bd9b00 | Passed, with 263,993 calls |
| [A model tester's record](../audit/record/README.md) | 61bd9b00 | **Broken**: [an update repeated an epoch](bugs/ownership/update-repeats-epoch.md), which is fixed |
| The same | d94404c1 | Every rule held in seven parts of eight. `cells` was stopped |
| The same | 1d072fcf | `storm` and `clocks` held. `losses` **broke** three rules on one object, whose letters and due time waited for a claim after a give-up (`given-up-move-needs-a-claim`). Nothing was lost. The other parts had not ended |
| [New seeds](disasters-beside-outages.md#before-050) | d94404c1 | Seed 3260449 **failed**, with [a wrong `NOT_FOUND`](bugs/recovery/stale-blank-is-not-found.md) that 1d072fcf fixes. 847 others passed |
| The same | 1d072fcf | All 2,013 passed, of which 1,013 have a disaster beside an outage |
| Planted bugs | 30c2d2c3 | 4 of 507 were missed, after 4 others in an earlier pass. [Each is caught now](bugs/tests/planted-bugs-are-missed.md#before-050), but the whole list has not run again |
| The testers' seven scripts of network faults | d94404c1 | All kept |
| Their controls | 61bd9b00, two at d94404c1 | Kept, but for one run. That of `forgotten-connections` was **broken** while it shared two cores with another lab: a save took 5.3 s, where 5 are allowed, and had taken 1.3 s before any fault. Alone, the longest took 3.3 s |
| The other 210 scripts | 54 at 61bd9b00, 156 at d94404c1 | 195 kept. `K25-give-up-evicts` is **broken**, and an open bug. 14 could not set themselves up |
| The audit, with TLS and seed 50001 | See below | Of 88 parts, 61 passed, 4 **failed** (`repair`, `network`, `client-paths`, `outages`), and 23 did not run |

## The audit's failures

None was a lost write, a second owner or a wrong answer.

| Part | Failure | Cause |
|---|---|---|
| `repair` | It refused 80,000, 99,000 and 75,000 of 1.4 million local activations in three runs, nearly all as `OVERLOADED` | The product, and open. See below |
| `retirement`, at first | `object list --stranded` exited 1, as one of its TLS handshakes timed out after 10 s | [The product](bugs/commands/listing-churns-handshakes.md), changed in 39080c63. It then passed once |
| `client-paths` | In four of its faults, the native client's saves waited 8.1 to 9.5 s. Java's waited at most 2.5 s. No call failed | Not traced, and open. Each came 6 s after another fault of the same host, as in [a bug that was held to be fixed](bugs/clients/relapse-is-left-late.md) |
| `network` | A save waited 5.4 s, where 5 are allowed | The known `narrow-host-holds-calls` |
| `outages` | After two of six outages, calls resumed late: one claim after 29 s, others after 2.3 s | The known `tls-outage-resumes-late` |
| `ledger-s3`, at first | Its last restore was refused, as an erased object had yet to deliver a letter | The part did not expect that refusal. It now answers it with `--force`, and passed |
| `directory`, at first | Three imported names were `NOT_FOUND` | It had drawn names that it had just erased, and an import leaves those alone. Replaying its dice gave exactly those three. It now skips them, and passed |
| `full-disk`, at first | The cluster granted nothing | Its set-up copies the data folders, after which a cluster now waits for `cluster recover --current`. It now says so, and passed |

A model tester who did not write those changes read them.

**`repair`.** The first guess was the logs: [the load played as an operator](bugs/commands/load-plays-as-operator.md), so hosts logged 5.9 million calls. With that fixed, it refused more.
The second was lack of CPU, which earlier entries assumed. But in the third run its eight cores were 27 to 43% idle for the first 25 s of the repair, and 10% idle afterwards.
The first run's log shows extra claims only from the loss to the end of the repair, so that is presumably when they are refused. One host's loop may be full while the others rest. That was not measured.

## The scripts that could not set themselves up

Nine need steps that are now refused. Each has [a part of the audit that is as strict](audit-runs.md#parts-for-bugs-whose-first-scripts-no-longer-run), and all of those parts passed at d94404c1.
The other five were kept at d94404c1, once the obstacle was removed:

| Script | Obstacle | Removed by |
|---|---|---|
| `K4-failed-sync`, `freed-disk-stays-full` | They copy data folders | Saying `cluster recover --current`. No part of the audit fails a real device's sync, as the first does |
| `damaged-tail-blocks-shard` | A write reached a follower that had been sent `SIGSTOP` | Waiting until all its threads had stopped |
| `login-storm-ends-host-leases` | Its first logins were shed, beside two other labs on four cores | Running it alone |
| `cache-from-another-processor` | No `qemu-user` | Installing it |

The scripts that use addresses beyond loopback were given the group's id.

## Which parts ran

| At | Passed |
|---|---|
| 61bd9b00 only | `main`, `power-cut`, `ledger`, `parcels`, `upheaval`, `seal` |
| d94404c1 | `directory`, `redealing`, `java`, `native`, `backup`, `cut`, `market`, `ledger-recovery`, `cascade`, `overload`, `sick`, `give-up`, `drain`, `roaming`, `handover`, `stranded`, `stranded-untold`, `shortage`, `log`, `stranger`, `returning-abandoned`, `returning-holder`, `wrong-clocks`, `forgotten-mints`, `losing-vote`, `losing-vote-silent`, `refilling-survivor`, `excluded`, `older-backup`, `kept-mints`, `ledger-s3`, `tied-candidates`, `host-paths`, `abandon`, `recover`, `stale-survivor`, `stale-survivor-writes`, `forgotten-votes`, `minute`, `minute-retired`, `minute-unaided`, `late-export`, `late-restore`, `refounded`, `sole-voter`, `take`, `trade-login`, `sectors`, `calls`, `last-write`, `parity`, `spread` |
| 1d072fcf or 39080c63 | `retirement`, `data`, `full-disk` |

**These did not run:** `deep-overload`, `sick-racks`, `added-back`, `relapses`, `lost-directory`, `busy-cuts`, `warm-restarts`, `ledger-closings`, `due-restores`, `rolled-back`, `erasures`, `repeated-erasures`, `kept-erasures`, `kept-arrivals`, `damaged-directory`, `late-claims`, `cloned`, `second-cluster`, `second-cluster-of-three`, `unrecorded`, `unrecorded-voters`, `keeper`, `together`.

Nor did the controls of the 210 scripts, or the six scripts that the audit had replaced earlier. No script has run on 1d072fcf or later, and the upgrade to it had not ended when this was written.
