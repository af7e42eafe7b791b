# One queue of owed work

## The problem

A record can be owed work after its call has ended: a moved state must be collected, an erasure told, a tombstone forgotten, a copy sent again, a ticket closed.
Each bug that found such a case had brought its own queue. A model's review of 76f23d58 counted four, with as many sweeps, and they disagreed:

| | Room | When full | Retry |
|---|---|---|---|
| `LooseEnds` | One entry for each change, even of one record | Garbage was dropped, and the rest had the shard swept again from its start. The first records could so keep the later ones out | 30 s; five times for garbage |
| `Recopier` | One for each record | Dropped, until the hourly sweep | 10 s |
| `Courier` and `TicketSearch` | 2 KB for each record | A second kind of scan, which waited for room | 8 s, by scanning again |
| `StateRepair` | | | 2 s, doubling to 64 |

None asked the scheduler for the thread. Hints and due times would each have added another.

## The design

- A `Debt` is a function from a head to a due time, and a payment. Stored heads are the truth, and `OwedWork` is a cache of them.
- A change supersedes what its record owed. So a move whose receiver answers, as nearly all do, no longer costs its sender a turn and a read 30 s later.
- `Agenda` has the one timer and the one back-off: a quarter of the time for which the task has been failing, from 2 s. It also runs the shards' scans and `StateRepair`.
- `Housekeeper` makes both scans. The prompt one waits for room, now for every kind of work.

| Choice | Other options |
|---|---|
| An agenda for each debt | With one for all, calls to a dark cluster would fill the window, and letters would wait behind them |
| Each debt may take as much room as is still free, as ports do in a switch's shared buffer | One limit for all lets many tombstones keep letters out. Equal parts would have cut the tombstones' room to a third |
| A back-off by age | Doubling waits as long again as the outage lasted |
| Each owner of a debt calls `review` for the changes that concern it | Asking every debt after every change would parse a stamp in each save of a class with history. A reservation would also be sent again for ever, as sending it is a change |
| `Recopier` still clears its notes itself, and the courier keeps its rounds | Those go by what this primary has heard, and not by the stored head |

## What it gained and cost

It was not built for speed, and was not timed. The review guessed 900 lines fewer. **The core grew instead**, by 275: the four queues were only some 300 lines, and the new one also has due times, eviction and `settle`, which hints and expiry need.

Work that fails is tried more often at first, and awaited work at least every 16 s.

**Tests.** `AgendaTest`; `LongWaitsTest`, with more letters and more unfinished moves than hosts have room for.
