# Wall clocks decide what a moment holds, and whether a post is dated ahead

**Narrowed in 0.5.0, and the rest is a limit.** The promises had said that wall clocks decide nothing. **Found by** a model that read the docs against the promises.

## Moments

**How it shows.** On real hosts, one cluster's clock was 5 s ahead. A sword was taken from Ann there, and then given to Bob in the other, by two plain saves. The moment just after had it twice.

**Cause.** Only their hosts' times order the plain saves of two objects. One object's changes are ranked by generation and sequence. Letters and atomic writes have tickets, and are [never split](../../history.md#a-moment).

**Why no fix exists.** Let Ann and Bob be saved again and again, in two clusters. A moment has Ann's saves up to `a` and lacks the next, `a'`. It has Bob's up to `b`, and lacks `b'`. It is wrong if a game sent `b` because `a'` was acknowledged.

1. Games talk by channels of their own, and an HTTP caller hands Tenure nothing that shows it. With no trusted clock and no bound on delays, only a chain of Tenure's own messages can rule that order out. It must leave Bob's host after `b` came, and reach Ann's before `a'` is acknowledged.
2. Likewise a chain must leave Ann's host after `a` came, and reach Bob's before `b'` is acknowledged.
3. Added up, the time from `a` to the answer to `a'`, and that from `b` to the answer to `b'`, are at least one round trip between the clusters.

So wherever saves come faster than that, every exact moment needs saves to wait for the other cluster. A backup's cut is that wait. But a moment is promised for any time, no save may wait for an archiver, and a cluster that is cut off goes on saving.

| Design, none of them built | What remains |
|---|---|
| A cut every second | Saves wait for the farthest cluster, and there is no moment while one is dark |
| Hybrid clocks in the clients | They miss an order that passes between game servers, and all HTTP callers |
| Hosts follow the latest clock that they hear of | A step between two messages is missed, and one clock that is far ahead misdates every host's changes |
| The archiver corrects each host's time | An error of half a round trip, which is more than NTP leaves. And each cluster's archiver has a clock of its own |

**What was done.** A moment [says how far the clocks differed](../../history-by-position.md#moments), and is refused past 100 ms. What is left is two saves that are closer than that. In one run a game sends the second because the first was acknowledged, and in another two games send them unaware of each other. Every host gets the same calls at the same times.

## Posts

A host's clock makes no post `TOO_OLD`, and [refuses no repeat](../letters/repeated-post-refused.md). But a receiver that was over five minutes behind refused a new post as `INVALID`, which tells a shop to give up.

**Tried.** The receiver took a post of any date. It forgets no key that is dated ahead, so that seemed safe, and the test passed. Then one post was dated a year ahead, and its receiver deleted. Ten minutes later, the next object of that name refused an honest post as `TOO_OLD`.

**Why it must be refused.** With clocks an hour behind, hosts see an honest post just as hosts with true clocks see one that is dated an hour ahead. The limits promise to refuse that one, by the host's clock.

**Fix.** The refusal is one that passes, so the shop repeats. On real hosts, with the receiver ten minutes behind, the post was `UNKNOWN`, and its repeat was taken once the clock was right. A time in microseconds is still `INVALID`, by a bound that needs no clock.

**Tests.** `SoundnessTest.aMomentIsRefusedIfTheClocksDiffered…` and `aMomentCanSplitSaves…`, and `RepeatedPostTest.aNewPostIsTakenOnce…`.
