# Looks that waited for a dark standby crowded out reads

**Found by** a model tester. It came with the fix by which a standby confirms a look at a protected object.

**How it showed.** A group of two was cut during 50 looks a second at a protected object of 500 kB. Of 128 reads by the owner of an unprotected object of that size, 14 were `OVERLOADED`. Release 0.4.0 refused none.

**Cause.** `Reception.look` held the state in the 32 MiB that reads share, for the 5 s that it waited.

**Fix.** Such looks have 32 MiB of their own. In a heap of under 336 MiB the two kinds still meet in the bound on all states.

**Built, and not kept:** confirm first, and read the state in a second turn, so that nothing is held meanwhile. It passed the simulator and the tester's case.
But the second turns ran as their confirmations came, past the scheduler that puts owners first. Beside 8,000 looks at a state of 4 MiB on a real host, saves took over 8 s in six runs of six.

**The room for looks** stays at two thirds of that for states. Giving them all of it [was undone](looks-refuse-saves.md).

**Test.** `ProtectedLookTest.andMeanwhileTakesNoRoomFromReads`.

**A lead.** In 256 MiB that burst slows saves to 0.6 s in about half of the runs, with either room, and one in fifty is then shed. States are read, find no room as answers, and are dropped, so the collector takes a third of the time. Charging each to the scheduler's slice did not end that.
When such callers keep hanging up, so that answers keep being encoded, a renewal on a new HTTP connection waits too. In 1 GiB the slowest took 0.2 to 4.8 s with two thirds of the room (three runs), and 1.1 to 5.6 s with all (four).
In 256 MiB on a busy machine, such a call took over 8 s or its session ended in 4 of 16 runs with all of the room, and in none of 9 with two thirds. Callers that keep their connection were not held up so. [That wait is fixed](large-looks-delay-connections.md).
