# The final check of 0.4.0

Real hosts were held to the promises by a checker that shares no code with Tenure or its audit. It is not part of the repository. With a few aimed scripts, it found four bugs, which are fixed.

## The method

Fifteen hosts ran in four clusters, with wide-area delays and shortened leases (sessions 6 s, standing 10 s). HTTP clients owned, traded, sent letters, posted and repeated calls late, and recorded what they sent and got.

Meanwhile hosts were killed, stopped, paused and cut off. A rack was lost, one disk wiped and another rolled back, and every host of one cluster killed at once.
A cluster was added. Another went dark under overload, was retired, returned and was added again. The first was then retired alive, and switched off as soon as that was called safe.
At the end every object was read back and every item counted. The items were counted again after restoring a moment of the history, and again after restoring a backup.

To show that the checker can fail, 20 wrong answers are planted in the record, one at a time: a lost write, a second owner, half an atomic write, and so on. Each must be caught by the rule that is meant for it.

The machine had 32 cores, and two to six times as much work.

## The runs

| Commit | Calls | Result |
|---|---|---|
| ff3c09e1 | 67,112 | No wrong answer, but the checker failed to read the backups |
| ff3c09e1 | 51,450 | **A refused post was delivered**, and no moment could be built |
| d304042e | 80,415 | No wrong answer, and all 20 plants were caught. **One of 64 protected objects missed its 30 s** after the dark retirement, while the heir was overloaded and had faults of its own |
| f2eca5d3, after the last fix | 68,624 | Every rule was kept, and all 20 plants were caught. The dark cluster was killed |
| f2eca5d3 | 77,505 | The same, with the dark cluster cut off |

The missed limit was not traced further, and no fix aimed at it. That object was granted later, with its write.

## The promises

The counts are of the first run on f2eca5d3.

| Promise | What was held to it |
|---|---|
| 1. Saved means placed | 17,034 acknowledged writes, of which none was lost. Only [the audit](audit-runs.md) looks at where they lie |
| 2. One owner | 11,431 grants, and 30,826 successful calls under their epochs |
| 3. The owner sees everything | 14,443 grants and reads |
| 4. Configuration only moves forward | 5,650 polls of the hosts, through four changes |
| 5. Never duplicate | 8,473 changes of owner, 948 answers of `NOT_FOUND`, and 13,278 claims in clusters that were not joined |
| 6. Faults stay local | Only the audit, since here no cluster is free of faults |
| Transfers | 617 atomic writes, 55 of them unacknowledged; 1,707 letters and posts; 800 items |
| History | 1,517 saves, all in the feed, and one restored moment |
| Backups and restores | Two cuts, and 1,160 objects read after a restore |

## The bugs

Each showed in a small lab, did not show without its trigger, and was tried again after its fix.

| Bug | Cause | Now |
|---|---|---|
| A post that was answered `STRANDED` was delivered, 30 times of 30 | The retired cluster's silence was dropped, and its heir's refusal passed on as certain | After an unanswered try, a post ends `UNKNOWN` |
| A restore left out an object that was made *after* its name was erased | In a new group, or after a loss, no tombstone marked it as new | A restore that cannot tell is refused, and names the way out |
| `history erase` failed for an object that had had a post, was `LOST`, or had been erased. The last two were left alive and empty | The command did not ask for envelopes | It does |
| An archiver took no more bases once its contact's cluster was retired | It changed its contact only when that failed | It moves to a joined cluster |

## Aimed at what is new

| What | Tried | Result |
|---|---|---|
| Posts to a `LOST` object that was begun anew | A move, a killed cluster, a second loss, a handover, deleting, erasing, and restores into the same group and a new one | No post was taken twice |
| Safe to switch off | No archiver, half the archivers, a dead leader, a killed cluster, and three retirements | Never said early. The feed had all 288 saves |
| [Cheaper standby copies](standby-costs.md) | Three times, a loaded home lost sight of one standby, lost a host, went dark and was retired | No write was lost. Up to 1,031 objects were answered within 24 s |

## Where the checker was wrong

- It took a backup's `state` for the whole object. The new state of an atomic write's later parts can still be in their envelopes, and a restore applies it.
- It let no session end within its lease. A retired cluster's sessions may, and owners must still not overlap.
- It let nothing be saved after a refused renewal. A retired cluster refuses renewals first, and honours the last lease.
- Its clients sent no `position` at first, and one late claim was granted, as [the promises](../docs/promises.md#what-no-host-can-know) allow.

## Not checked here

The target's size, upgrades, wrong or frozen clocks, the loss of unsynced writes, lost single packets, certificates' roles and renewal, limits on input, metrics and alerts, S3, and the C++ and Python clients.
