# Calls were refused as `OVERLOADED` by hosts that had only stood still

**Found by** the audit: `handover` on two cores, with seed 9405, and once `main`.

**How it showed.** After the 30 s allowed for recovery, 32 readers still had activations and a release refused. In a repeat, all 14 refusals were counted as `call_shed_for_slow_replica`.
In the simulator, where computing takes no time, three hosts with stalls of 0.2 s refused 1,371 calls of 200 players in 40 s.

**Cause.** `Arrears` works out the wait at a replica from the pace of its last answer. A stall makes that pace look slow, and 33 small changes then counted as a queue.

**A wrong guess.** The thread's own queue, which an earlier change had already excused for a few calls.

**Fix.** A backlog that fits in one sync, up to 1 MiB, is judged by the best pace of the last 5 to 10 s. `handover` then passed on two cores with no such refusal.

**Left.** With stalls of 0.6 s and more there are few quick answers. The same players then had 299 refusals in place of 1,676. Their calls would indeed have waited over 250 ms.

**Cost.** A disk that is slow indeed may be sent up to 1 MiB before anything is refused.

**Test.** `SlowReplicasTest.norDoHostsThatKeepStandingStillUnderALoadThatTheyCanCarry`.
