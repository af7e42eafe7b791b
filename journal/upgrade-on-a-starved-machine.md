# The upgrade test failed on a starved machine

`bin/test-upgrade` from 0.4.0 failed at b4277477, beside many other checks. Its summary said `lost SESSION_ENDED: 91`, which was taken for the cause.

**Those 91 are expected.** They are the holds that the load never releases in `usc` (53) and `deu` (38), each evicted a minute after its cluster was retired. [Runs that pass](mixed-releases.md) have the same 91.

The run's record and the hosts' logs show two real reasons.

| What failed | Why |
|---|---|
| The load's nine minutes ended with one host still to upgrade, so the script stopped | A host took 5 to 14 s to start, and a restart 20 to 35 s in all. None stalled. The first ten took 264 s, against 128 s in another run |
| 13 claims ended `OWNED`, which the script would not have excused | The load waits 5 s for an object. Writes took up to 5.7 s, so owners held theirs for longer. In the four that were traced, other owners held the object during the wait, or the claim came straight after its own session's hold |

No answer was wrong, and neither the product nor the script was changed.

At c684bcc3, on six cores of a busy machine, it passed: 301,893 calls, the same 91 holds, and 10 claims `NOT_JOINED`. Its last step ended about 40 s before the load did, so it needs at least that much CPU.

It passed again at 3bd8195d, on the same cores: 301,887 calls, 91 holds and 8 claims `NOT_JOINED`, with two minutes to spare.
