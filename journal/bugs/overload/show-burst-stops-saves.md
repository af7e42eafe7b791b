# A burst of look-ups at large states held up other owners' saves

**Found by** a model tester, on three real hosts. 0.4.0 has it too.

**How it showed.** 600 callers asked for `?state=true` of eight states of 4 MiB. Saves of 1 kB to other objects waited 10 to 17 s and ended `UNKNOWN`, and the hosts dropped about 300 packets. The same burst of looks dropped none.

**Cause.** Askers of one question share a turn, whose state was counted once. Each was then sent a copy in one step. Thirteen of those fill a link, which drops forwarded saves too.

**Fix.** Each further asker's copy is counted until it is sent, so those past the bound are `OVERLOADED`. The same run then dropped nothing, and its slowest save took 3.6 s on four busy cores.
A turn for each asker was not built: each waits for a round, so the object's owner would wait behind them all.

**Not traced.** The tester also saw drops in bursts of large writes (453) and of looks from another cluster (5), and one save that waited 12.9 s in a burst of large writes.

**Test.** `LookBurstTest.lookUpsThatShareAnAnswerDoNotFillALink`.
