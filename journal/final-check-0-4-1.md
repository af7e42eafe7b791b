# The final check of 0.4.1

**It is incomplete.** All of it was started at once on one machine of 32 cores, whose load passed 220, and it was stopped after 23 minutes. One change to give-ups came after it. It ran on b4277477, unless the table says otherwise.

| Check | Result |
|---|---|
| A model tester's record of 40,366 calls | No lost write or second owner. One restore did not end in its time, and one renewed session ended. The checker missed at least two of the wrong answers planted in this record. At 9e6715f5 it had caught all 24, and found no wrong answer in 176,844 calls |
| The upgrade from 0.4.0 | **Failed**: 91 holds were lost as sessions ended. No answer was wrong. At ab73a733 it had passed ten times of ten |
| The audit, with TLS | Most parts were not reached. `main` and `repair` **failed** with slow or refused calls |
| Six parts of it at 2d10000b, with the machine to themselves | `main`, `java`, `backup`, `market` and `native` passed. `repair` **failed**: it refused 173,000 local activations, where 0.4.0 had refused 181,000 |
| New seeds | 250 of the 5,000 ended, and passed |
| Testers' scripts | Not all were reached. `K25-give-up-evicts` is an open bug. `erasing-one-loses-partners` **failed**: no player was `LOST`, but 34 had no traded state, perhaps as their first trades missed the backup |
| Planted bugs, at 6065dbc2 | 15 of 424 were **missed**. Changes to tests or plants have since aimed at most of those |

Lack of CPU is the likely cause of the failures at b4277477, but that is not shown.
