# Wall clocks decide what a moment holds, and whether a post is dated ahead

**Open. Neither half has a fix that keeps the other promises. Found by** a model that read the docs against the promises.

## Moments

**How it shows.** On real hosts, one cluster's clock was 5 s ahead. A sword was taken from Ann there, and then given to Bob in the other, by two plain saves. The moment just after had it twice.

**Cause.** Only their hosts' times order the plain saves of two objects. One object's changes are ranked by generation and sequence. Letters and atomic writes have tickets, and are [never split](history.md#a-moment).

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

## Posts

A host's clock makes no post `TOO_OLD`, and [refuses no repeat](bug-repeated-post-refused.md). But a receiver that is over five minutes behind refuses a new post as `INVALID`, and writes nothing.

**Tried.** The receiver took a post of any date. It forgets no key that is dated ahead, so that seemed safe, and the test passed. Then one post was dated a year ahead, and its receiver deleted. Ten minutes later, the next object of that name refused an honest post as `TOO_OLD`.

**Why no other fix exists.** With clocks an hour behind, hosts see an honest post just as hosts with true clocks see one that is dated an hour ahead. The limits promise to refuse that one, by the host's clock.

**Tests,** both expected to fail: `SoundnessTest.aMomentHasNoSaveWithoutOne…` and `RepeatedPostTest.norIsANewOne`.
