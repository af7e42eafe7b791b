# A burst of looks had large saves refused

**Found by** a model tester. In a heap of 256 MiB, 8,000 unread looks at states of 4 MiB had 15 to 24% of saves of 2 MB refused.

**Cause.** Looks, reads and unread answers had been given all the room for states again, as in 0.4.0, while saves borrowed a quarter of the room for open calls.
That is 9 MiB where they had had 16, and looks' binary answers and the one state that always fits each use came out of it.

**Fix.** The lending is undone, and those get two thirds again. That alone still refused 12 saves of 280.
So the one state that always fits each kind of look no longer comes out of the saves' third.

| Built, and not kept | Refused |
|---|---|
| Leave the states that always fit out of what is lent | 32 of 818 |
| Leave the answers out too | 0 of 740, but states could then pass their bound by 3.75% of the heap more |

**Cost.** Looks and reads have less room than in 0.4.0.

**Test.** `MemoryTest.looksLeaveAThirdOfTheRoomForStatesToSaves`.
