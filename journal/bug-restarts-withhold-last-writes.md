# An acknowledged write is withheld if every member restarts and one stays away

**Open.** Found by the model that fixed [a bug beside it](bug-unknown-write-shown-short.md), by reading, and then shown in the simulator.

**How it showed.** A cluster of three hosts lost power after a save, and two came back. A minute later the object was `UNAVAILABLE`. With all three back it is served.

**Cause.** Commits are not synced, so a restarted member cannot tell an acknowledged write in its tail from one that reached too few racks. With no substitute, it cannot be committed again in full. That fix had caused it.

**Test.** `ShortArrivalTest.soItIsIfEveryMemberRestartsAndOneStaysAway`, which is expected to fail.
