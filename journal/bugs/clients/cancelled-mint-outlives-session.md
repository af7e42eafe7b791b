# A cancelled mint left its object if the session then ended

**Found by** a model tester. A game server's answers were lost for 12 s, and it gave ten mints up. All ten objects stayed, in Java and Python, under ids that nobody knew.

**Cause.** Only a mint that was still under way when its session ended was undone in the next. Its withdrawal and its delete just stopped, in the native client too, and Python never used the next session.
In Java [a fix for 0.4.1](cancelled-mint-outlives-close.md) made that likely, by withdrawing a cancelled mint at once.

**Fix.** Whichever of those steps ends with no session, the client claims the id in the next one and deletes it.
It repeats that for as long as it is open: after an outage of 40 s, every library had given up.

**Cost.** A claim that may find nothing. A client whose session outlasted its withdrawal's whole time still [left the object](refused-deletion-leaves-mint.md). So did [one that closed first](close-leaves-cancelled-mint.md).

**Tests.** `RepeatTest.aMintIsUndoneInTheNextSession…`, the native `Claims.AMintIsUndoneInTheNextSession…`, and Python's `test_so_it_is_if_its_session_ends`, and the next of each.
The conformance suite's `deletesItInItsNextSessionOnceTheClassCanBeSaved` fails in C++ and Python if they stop at `RULES_UNMET`.
