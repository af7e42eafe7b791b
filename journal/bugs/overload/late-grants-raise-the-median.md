# Hundreds of late grants at once stopped all lodging

**Found by** seed 11, once a tidying of links had changed its order of events: ten million timers fired in one instant.

**Cause.** `LateGrants` keeps a running median of what a grant takes, which moves by a 32nd at each. A late grant counted as endless, so each one raised it. After 600 at once it stood at a day, and nothing more was lodged until as many had been quick. After about 1,000 it overflowed, and the timer spun.

**Fix.** A late grant counts for as long as it has waited, so the median cannot pass that.

**Test.** `ManyLateGrantsTest`.
