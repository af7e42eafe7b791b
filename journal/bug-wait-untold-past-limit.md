# Past 100,000 wanted objects, an owner may not be told of a `wait`

**Open** as `wait-untold-past-limit`. **Found by** a fixer, a model, by reading: it is what [the fix for takes](bug-many-takes-revoke-untold.md) left. A test shows it; it was not shown on real hosts.

**How it shows.** A cluster's leader has notices for 100,000 wanted objects. A `wait` comes for one more, whose owner has no connection to the object's primary, as on HTTP.
Its renewals do not list the object as `wanted`, so the `wait` may end in `OWNED` though the owner would have let go. No answer is wrong, and a `take` is always told.

**Cause.** `WantedNotices` bounds the leader's memory. A notice keeps its room while its claimant waits, up to a minute, and a new one is dropped. The primary repeats it every second, so it gets in once there is room.

No fix was built.

| Considered | Why not |
|---|---|
| Keep a few places for each session | It would pass the test, but not help where many sessions each have many objects wanted |
| Drop notices that have been told, to make room | Their reminders compete for it with the untold ones, and nothing makes those win |
| A larger bound | It moves the limit |

A whole fix would have the owner's host ask the primaries at each renewal, or the leader answer each notice so that a primary stops repeating one that was told.

**Test.** `SessionsTest.soIsOneWhoseObjectIsOnlyWaitedFor` is expected to fail.
