# One lost link can stop every save of a cluster

**Open. Found by** a model tester. [The fix for racks that are cut apart](bug-racks-apart-stop-logins.md) made it worse, and stays, since without it logins stop too.

**How it showed.** Racks had one, two and two hosts, and the lone host lost its link to one other. None of about 630 saves succeeded, in four cuts of four. Before that fix, 59 and 71% did.

**Cause,** by reading. `Judge.atFault` breaks a tie without asking whether the loser has a substitute, and `Separations` keeps that choice while the cut lasts.

**Not tried.** Blame the party whose rack has another host that the other party reaches. There is no test yet.
