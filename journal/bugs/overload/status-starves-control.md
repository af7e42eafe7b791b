# Polling the status took the thread that renews leases

**Found by** the [run of 3,003 hosts](../../region-and-dense-target.md), and a review of what its fix had left.

**How it showed.** Twenty-one pollers cost leases and elections.

**Cause.** Each call still went through every shard on the control thread: for its survey, its outages, and each drain. So did `safe-to-stop`.

**Fix.** A host makes one tally at a time, and all who ask meanwhile share the next (`SharedRuns`). It rests 50 µs for each shard in between. Drains and `safe-to-stop` are worked out on another thread.
Keeping an answer for a second would show a script the state from before its own command.

**Cost.** Among 17,000 shards, a call may wait 0.85 s for its turn.

**Test.** `CrowdedVotersTest.thoseWhoPoll…`. The thread's time was not measured on real hosts.
