# Past 100,000 wanted objects, an owner was not told of a `wait`

**Found by** a fixer, a model, by reading: it is what [the fix for takes](many-takes-revoke-untold.md) left. A test shows it; it was not shown on real hosts.

**How it shows.** A cluster's leader has notices for 100,000 wanted objects. A `wait` comes for one more, whose owner has no connection to the object's primary, as on HTTP.
Its renewals do not list the object as `wanted`, so the `wait` may end in `OWNED` though the owner would have let go. No answer is wrong, and a `take` is always told.

**Cause.** `WantedNotices` bounds the leader's memory. A notice keeps its room while its claimant waits, up to a minute, and a new one is dropped. The primary repeats it every second, so it gets in once there is room.

**Fix.** Two rules, neither of which is enough alone.

| Option | Why not, or what was kept |
|---|---|
| Deal another 100,000 places out among the sessions | Kept. No session can crowd another out, but alone it would not help one that has many objects wanted |
| At the limit, drop a wait's notice once it has been told | Kept. A session's places are then free again after each renewal. Alone, other sessions would take them |
| A larger bound | It moves the limit |
| The leader answers each notice, so that a primary stops repeating it | A message more for each, and a renewal that was lost would never be made up for |

**Cost.** Past the limit, a session with more wanted objects than places hears of them over several renewals, and in no fixed order.

**Tests.** `SessionsTest.soIsOneWhoseObjectIsOnlyWaitedFor` failed before. `andWaitsThatHaveBeenToldMakeRoomForTheRestOfTheirSession` has the second rule.
