# The upgrade's test fails on one `UNKNOWN`

**Open.** `bin/test-upgrade` from 0.3.1 failed in two of its last three runs, the last on `f2eca5d3`. Each time every promise held in 301,000 calls, and one activation ended `UNKNOWN`, which the script does not excuse. Both failures were on a machine with a load near 190.

Both claims were for an object in another cluster. Each began under 0.2 s before its own cluster learnt that it was retired, and within 30 ms of that cluster placing shards anew after a restart. Another cluster got the object six seconds later, intact.

**The likely cause,** since attempts are not logged: a change of primary left the first attempt unknown, and the repeat was refused as `NOT_JOINED`. A client must then say `UNKNOWN`, so the answer is right.

`ClaimAtARetirementTest` scripts an unanswered claim at a retirement. Its first attempt creates the object, so `NOT_JOINED` would be wrong there.
The script passed unchanged in its one run from 0.4.0, with 301,758 calls. That does not show the case to be gone. Its load uses the last release's client, so no change to this release's client can prevent it.

| Option | Why not |
|---|---|
| Let a retired cluster settle the repeat | It would have to read its shard to say that the first attempt granted nothing. Not built |
| Excuse `UNKNOWN` around a retirement | That weakens the test, so it stays as it is |
