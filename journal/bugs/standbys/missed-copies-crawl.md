# A standby got the changes that it had missed at 22 a second

**Found by** a model tester, after a standby's outage.

**Cause.** Not the scheduler. A loop sent four at a time, since states may be large, and each takes a round trip: four in 180 ms are 22 a second.

**Fix.** It sends up to 64 at a time, and starts no more while 1 MiB is on its way.

**Cost.** A standby that is back gets up to sixteen times the calls, for a sixteenth of the time.

**Test.** `MissedCopyPaceTest`.
