# Calls were refused for ten times the wait that they would have had

**Found by** a model, which admitted the calls that `Arrears` would have refused. It had foretold 670 ms, and they took 61.

**Cause.** A queue of over 1 MiB was multiplied by the pace of the follower's last answer. The first answer after a stall clears little in a long time.

**Fix.** A queue is taken to need as long as the last as much work did, so a stall counts once. [The journal](../../signals-of-load.md#a-followers-wait) has the rules that lost.

**Cost.** A disk that has just turned slow is underestimated until it has cleared as much as is queued. Each link keeps up to 32 marks.

**Tests.** `ArrearsTest.theFirstAnswerAfterAStallDoesNotMultiplyThatStall`, in which the old rule foretold 2.9 s for a stall of 0.1, and `aBurstAtASlowDiskIsForeseenBeforeItsNextAnswer`.
