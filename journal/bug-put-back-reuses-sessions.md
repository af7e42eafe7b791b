# A cluster that was put back deals out session ids again

**Open.** **Found by** a review, and shown in the simulator.

**How it showed.** A game's mint was unanswered when a lone cluster was put back. Games were let in with no `--put-back`, and another got the same session id, and so minted the same id.
The first then [undid its mint](bug-cancelled-mint-outlives-session.md), which deleted the other's saved object. That happened in two worlds of ten.

**Cause.** A session's id is its position in the controller's log, which [went back unnoticed](bug-K6-rolled-back-disks.md). The runbook is safe: it keeps games away until `--put-back`, which gives the cluster a new seat.

**Tried.** Each leader skipped up to 511 positions, by chance. With new sessions opened until the log had passed the forgotten one, the object was still deleted in 14 worlds of 30.
Whatever its size, the second skip is the shorter half of the time, and the log then runs through the same positions.

**Not built.** Positions that follow the wall clock would let one wrong clock use up a cluster's ids. A client that deleted only what has its own first state would spare saved objects, but not empty ones.

**Tests.** `PutBackUnnoticedTest.theUndoingOfAForgottenMint…`. `evenIfGamesAreLetInBeforeTheWord` is expected to fail.
