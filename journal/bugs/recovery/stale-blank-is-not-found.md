# A look said `NOT_FOUND` of an object that moved meanwhile

**Found by** the simulator: seed 3260449 broke `WRITTEN_NEVER_LOST` at d94404c1. No other of [those sweeps](../../disasters-beside-outages.md#before-050) failed. By reading, `object show` in 0.4.1 has the same fault.

**How it showed.** A name's directory entry was lost with an abandoned cluster, and so was the object. While a look waited 2 s for a silent host, a game began the object anew. The look said `NOT_FOUND`, which had at no time been true. A script then got the same answer for an object that was never lost, and only moved. Posts, updates and the steps of transfers find their objects in the same way.

**Cause.** If no seat shows a record, `Inspector` asks the directory for the first home, and believes that seat's blank. A true first home has a record from the creation on, so any blank of its is proof. But in place of a lost entry, the directory asks the seats again, and names the one with the latest record. That seat's blank was from before the object came.

**Wrong guesses.** The lost tombstone's move between two seats, which the log showed in those same milliseconds, gives `LOST` in every order. The first script handed the entry over between its two give-ups, so that none was lost, and it was refused with or without the fix.

| Option | Outcome |
|---|---|
| Ask the directory first | Not built. A look at an object that exists would wait for it |
| After a lost entry, believe no blank unless all seats answered and none has lost anything | Not built. A name that was entered since would wait for seats that never had it |
| **After a lost entry, ask the seats again once the directory has named one** | Kept |

**Cost.** One more survey, only if the entry may have been lost, no seat showed a record, and the directory still names one.

**Test.** `LookBesideAMoveTest` got `NOT_FOUND` before the fix. A tester, a model, could not get that answer from real hosts, with or without the fix. The seed passes with it, but takes another course.
