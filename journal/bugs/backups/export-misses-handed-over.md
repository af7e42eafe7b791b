# An export missed objects that were handed over beneath it, and exited 0

**Found by** the follow-up tester, a model, who stalled an export while its host was cut off and a handover finished: 767 of 1,500 objects.

**Cause.** The heir was read before the records came, and the old holder after it had dropped them. The guard against that was what the entrance host had heard, and it had heard nothing.

**Fix.** While any list is being handed over, each range is read twice in turn. A record is dropped only once the heir has it, so the second pass finds
what the first missed, whatever anybody has heard. A page also carries its server's version, and the entrance host catches up before it passes the page on, so a new heir or an added cluster restarts the range.
Comparing counts of unfinished lists between hosts was not taken: equal counts can hide different lists.

**Cost.** Twice the reads during a handover.

**Test.** `WholeAnswersTest.anObjectThatIsHandedOverBetweenTwoPagesIsListedThoughTheHostHearsNothingOfIt`.
