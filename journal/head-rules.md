# One rule for a head's change, and one way to commit it

## The problem

A model's review of 76f23d58 found that `Head` has 26 fields and was built in 30 files, with no one check of what is valid. Seven steps were written twice, for one record and for many. [A quick path](quick-calls.md) would have been a third copy of the rules.

## What was built

| Part | Holds |
|---|---|
| `Ownership` | The seven numbers that a grant, a write and a release change, and those three rules. It is a plain record, so the quick path needs no message |
| `Heads` | Creating, deleting, leaving, arriving, inheriting, numbering and confirming. What a name takes along to its next object or seat is listed once, where it was listed three times |
| `Heads.flaw` | Seven invariants of a head beside the one before it. Every change at a holder passes it |
| `RecordChange` | A checked change, and its way to the standbys. A lone record is a list of one |
| `Standby.keeping` | What a standby does with one copy, alone or in a parcel. So a parcel now mends a damaged copy and skips a repeat's commit, as a lone copy did |

Restores, imports, salvage and verdicts still build their own drafts, since each has one caller. They pass the same check.

## Options

| Option | Outcome |
|---|---|
| One function from a head and a sealed command | Not built. Most commands would be one line with one caller, and would bring the upper layers' words down into `record` |
| Send every copy as a parcel | A parcel waits as background work, and a host of 0.4.1 takes urgent copies only alone. So the message is the one thing that differs |
| A broken invariant stops the host | Landed first, and replaced. Clients repeat, so one odd stored head would have stopped each of its primaries in turn |
| **It refuses that change, and logs both heads** | Chosen. In the simulator it still fails the run |

## What went wrong

The shared path first kept its list of changes until every standby had answered, and so kept their states. `LargeBurstTest` found the heap at its limit of 120 MiB beside a silent standby. What waits now holds only records and ids.

The review expected this change to remove 1,200 lines. It added about 200: the two paths shared less text than ideas, and the invariants are new. The envelope still lies in the body, and a repeat is still told by its state.

A second pass removed 383 lines, none of them by joining `SeatRecord` to `RecordBatch`, which already share `RecordChange`. Quick and full turns now wait for a signature in one place, an entry is its own result, and the rest was plumbing. Using `Paced` for three hand-made timers would have saved 35 more, but it lies in a package that the shards' code may not use. The quick path stayed, as it [gains 5 µs](cheaper-calls.md#where-the-time-goes).

None of the invariants fired in the simulator's 1,235 scripted tests of objects, or in 60 seeds.
