# A cluster that was put back dealt out minted ids again

**Found by** a review, and shown in the simulator.

**How it showed.** A game's mint was unanswered when a lone cluster was put back. Games were let in with no `--put-back`, and another got the same session id, and so minted the same id.
The first then [undid its mint](../clients/cancelled-mint-outlives-session.md), which deleted the other's saved object. That happened in two worlds of ten.

**Cause.** A minted id is a session's id and a request number. The first is a position in the controller's log, which [went back unnoticed](K6-rolled-back-disks.md), and the second began at 1.

**Fix.** Clients begin each session's request numbers at a random value below 2^52, which JavaScript still holds exactly. We had looked only at the host, whose disks are the same both times. The client's memory was never put back.
Two sessions with one id and a million requests each share a number once in two billion times.

| Option | Why not |
|---|---|
| Each leader skips up to 511 positions, by chance (tried) | With new sessions opened until the log had passed the forgotten one, the object was still deleted in 14 worlds of 30. Whatever its size, the second skip is the shorter half of the time, and the log then runs through the same positions |
| Positions that follow the wall clock | One wrong clock would use up a cluster's ids |
| A client deletes only what has its own first state | That spares saved objects, but not empty ones |

**Cost.** A minted id is about 14 characters longer, and a request number takes 8 bytes in a claim and in a head, from 1 to 3. Callers that count from 1, as older clients do, keep the risk among themselves.

**Tests.** `PutBackUnnoticedTest.theUndoingOfAForgottenMint…` and `aForgottenMintsIdIsNotMintedAgain…`.
