# Steady posts to one receiver ended `UNKNOWN`, and then `TOO_OLD`

**Found by** a model tester, with no fault. A shop posted 350 orders a second for 45 s. Of those, 374 were never delivered and could not be settled. Release 0.4.0 delivers all.

**Cause.** [The fix for floods](poster-makes-posts-too-old.md) let a receiver take only 4,096 posts in 15 s. A post that was turned away was repeated for as long, in no order, and by then later ones had moved the fence past it.

**Wrong guess.** That refusal was first `FULL`. Having it repeated was meant to hide the bound from programs of 0.4.0, but the test had one waiter and no traffic behind it.

**Fix.** The bound is gone. Past 4,096 fresh keys the receiver forgets the oldest, as 0.4.0 does past 2,048. A window of 4 s [starves posts in the same way](flood-ages-posts.md), at 1,000 a second.

**Cost.** [`flood-ages-posts`](flood-ages-posts.md).

**Test.** `PostFloodTest.aSteadyStreamIsTakenWhole`.
