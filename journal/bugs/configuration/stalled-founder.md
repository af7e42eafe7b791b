# A founder that stalled could found a second group

**Fixed.** The docs admitted it as a limit. It was then shown in the simulator, on five seeds of five, and not on real hosts.

**How it showed.** Cluster b names a as a seed, and a names nobody. A founding at b takes both consents, and its host stalls for 30 s.
The consents lapse, and a founds a group of its own. The host wakes and holds its vote. There are two groups, and each would grant the same names.

**Cause.** Only the founder looked at the clock, and it looked before the vote. Its request for a promise even renewed the deciding cluster's consent.

**Options.**

| Option | Result |
|---|---|
| The founder looks at its clock again, later | Not built. It can stall after any look |
| A consent lapses only once the deciding cluster has withdrawn its own | Not built. If that cluster is wiped after a failed founding, the others are bound for ever |
| A lapsing cluster first tells the deciding one, which outbids its own promise; on silence it lapses anyway | Built. It passed the plain stall, and failed on five seeds of five where b's other two hosts restart meanwhile. b then has no leader until the founder wakes, so it hears nothing, and its own consent has not lapsed. The wrong guess was that a silent cluster's own consent would lapse too |
| The deciding cluster refuses a vote that comes `standing` or more after its promise | Chosen |

**Fix.** The founder takes the consents a second time, between the promise and the vote. So each is younger than the promise, and the promise's age
is all that the deciding cluster needs (`Acceptor.answerFounder`). The age is in the memory of the process that was asked, so after a restart it refuses too.
The refusal looks like being outbid. The founder begins a new round, which finds the rival. No state machine or message changed.

**Cost.** One more round trip to each cluster, once in a group's life.

**What is left.** A cluster may vote in time, and be cut off or frozen before anyone hears of it. After `standing`, a cluster whose seeds do not lead to it
can found its own group. That was [fixed later](second-founding.md). And a deciding host that runs 0.3.1 makes no such check.

**Tests.** `FoundingTest.aFounderThatStalls…` and `aSilentDecider…`. The simulator cannot stop a host in the middle of a task, so they hold its request
back and stop its clock, which leaves the same timers as a stall just before sending.
