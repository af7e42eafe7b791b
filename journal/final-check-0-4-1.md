# The final check of 0.4.1

**It is incomplete.** It ran on one shared machine of 32 cores, several checks at a time, while other tenants took up to half of its processor time.
The core is the same at all commits below. After 51a2d930 came only the intermediates that Java sends (2f8b809c) and an erasure's time limit (746a8c27).

| Check | At | Result |
|---|---|---|
| [A model tester's record](../audit/record/README.md) of 98,074 calls | 8f189699 | Every rule held, and all 30 kinds of planted wrong answer were caught |
| The 49 testers' scripts of 0.4.0's bugs | 3ca8877a | 47 kept, none broken. `trade-blamed-on-next-owner` made no trade, and was kept in a second run. `large-erasure-never-ends` **outlasted its 300 s**, twice. It had been kept at 159b4001 |
| Their controls | 3ca8877a | 47 kept, none broken. That erasure's outlasted its time too, and that of `import-splits-atomic-writes` restores without the `--archive` that is now needed |
| The 166 older scripts | 3ca8877a | 151 kept. `K25-give-up-evicts` is **broken**, and an open bug. 14 could not set themselves up, most as they need what is now refused |
| New seeds | 51a2d930 | 2,250 of the 5,000 ran. One **failed**, with [a loss that is open](bugs/recovery/uncopied-arrival-is-lost.md) |
| The upgrade from 0.4.0, on six cores | c684bcc3, 3bd8195d | Passed twice |
| The same beside the audit and CI | 8f189699 | **Failed**: 105 contended claims were `OWNED`, with writes of up to 8 s. No answer was wrong. It had [failed like that before](upgrade-on-a-starved-machine.md) |
| The audit, with TLS | 8f189699 | 18 of 50 parts ended, `main` among them. Three **failed**. The set-up of `seal` took too long. In `data`, saves paused for up to 6.2 s. In `parcels`, a retired cluster's handover did not end in time. The drill switched it off all the same, so its export failed too. Neither delay is traced |
| Its part `repair`, with the machine to itself | 2d10000b | **Failed**: it refused 173,000 local activations, where 0.4.0 had refused 181,000 |
| Planted bugs | 6065dbc2 | 15 of 424 were missed. [Each is caught now](bugs/tests/planted-bugs-are-missed.md), but the whole list has not run again |

## An earlier try

At b4277477 everything was started at once, and the load passed 220. Three failures of that run were traced.

| Failed | Cause |
|---|---|
| The record: a late restore, an ended session, and two missed plants | All were faults of the load or its judge |
| `erasing-one-loses-partners` | On one core its backup comes before the first trades. Six recorded runs lost no confirmed trade. The failed run kept no record |
| The upgrade | Slow restarts outlasted the load, and slow writes outlasted claims' waits |

The audit's `main` and `repair` failed in it too, with slow or refused calls.
