# Java's close left the objects of mints that were under way

**Found by** a model tester, twice. `close()` failed them as `UNKNOWN`, and their objects stayed under ids that nobody knew. Python and the native client wait for theirs.

**Cause.** It waited only for mints that had been given up.

**Fix.** The client's thread counts the open mints, and a close waits for them along with the deletions. A mint that begins later is `INVALID`, or a game that mints in a loop would always have one open. A mint is now cancelled by the same code as an activation.

**Not taken.** Waiting first for the mints and then for their undoing, which could take two timeouts.

**Cost.** With a mint under way and no host that answers, a close takes one timeout, and the object may still stay.

**Tests.** `GivingUpTest.aCloseWaitsForAMintThatIsUnderWay`, and `RepeatTest.aCloseWaitsForAMintAndLetsNoOtherBegin` with the one after it.
