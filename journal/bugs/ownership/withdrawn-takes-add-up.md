# Several takes, each withdrawn in time, together revoked the owner

**Found by** the tester of the moves' fixes, a model, with takes from other clusters. Takes in the owner's own cluster did the same.

**Cause.** The owner's 2 s were counted for the grant, from the first take of any run with no gap of 3 s.

**Fix.** `Takers` counts them for each take, by session and request number.

**A trap.** Only the first in line presses, and a new take goes to the front. With a clock for each, a stream of brief takes would have put off one that stays. So a take also presses every 2 s from wherever it stands.

**In a retired cluster** the takes at first still shared one clock, as an heir's recall did not say whose claim it was. It now carries the take's session and request number. Only an heir before 0.3.1 gives none.

**Cost.** A program that repeats a `take` with a wait under 2 s and a new request number each time is never granted.

**Tests.** `RemoteClaimsTest.norDoSeveralInARow` and `butTheyDoNotPutOffOneThatStays`. `norIfTheOwnersClusterHasBeenRetired` failed before the recall named its taker.
