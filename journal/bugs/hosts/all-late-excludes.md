# A network that was slow for all was taken for silent hosts

**Found by** a model that was fixing [slow syncs](slow-syncs-stop-saves.md), while it looked for a load that reaches the leader's guard against crowds.

**How it showed.** All of 24 simulated hosts begin at once to send 250 ms late, under 200 mints a second. In 30 s the leader excluded a host 27 times, each because "it has stopped answering". 0.3.0 gave 8.

**A wrong guess** was that this had grown worse. It was the seed: over seeds 1 to 8, 0.3.0 gives 8 to 37, and the code before this fix 8 to 27. Eight is the third of the hosts that may be excluded at once.
In the run with 27 the voters also took their leader for silent, and the roll call after the election excluded another eight.

**Cause.** A probe had a fixed patience, of 50 ms and then 400, and a round trip took 500.

**Fix.** The voters are probed beside the accused, and its time begins only when most of them have answered, or after a second. That delays nothing that could have happened: a verdict's terms, and an election, need the same majority.
This alone left up to three hosts set aside in 3 seeds of 8, as disputes that were kept up for 300 ms. Witnesses learn of the new round trip only after one, so that wait grows by it too.

| Each host sends late by | Set aside before, seeds 1 to 4 | Now |
|---|---|---|
| 100 ms | 24 to 36 | 0 |
| 250 ms | 12 to 30 | 0, and in seeds 5 to 16 |
| 400 ms | 12 to 53 | 0 |

**What is left.** At 250 ms and that load, 340 to 1,160 of 6,000 mints and deletes still fail, and many more are unfinished after 30 s. That was not traced. At 100 ms none fails.

**Cost.** Up to five more small calls for each hearing, and one round trip more before each verdict of silence.

**Test.** `BusyClusterTest.norWhenEveryHostSendsLate`.
