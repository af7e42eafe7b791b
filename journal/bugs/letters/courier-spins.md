# A call that waited for a ticket crashed its host

**Found** by seed 4106358 on `90641ab7`, one of two failures in 7,200 seeds: a `StackOverflowError` just after a cluster was retired. The stack had 7,360 promises, each passing a refusal to the next.

**Cause.** A call that meets an open ticket asks `Courier` for a review, and tries again, for up to a second. With no round under way, the review came at once.
At a cluster that may no longer serve the object, a review only ends the round. So the call spun, and each turn made its chain of promises one longer.

**Fix.** Only the first review comes at once, and later ones after 250 ms. Making long chains safe would have left a host spinning for a second on each such call.

**Test.** That seed passes on that commit with this change. It takes another course on later commits, and no scripted test stages the case.
