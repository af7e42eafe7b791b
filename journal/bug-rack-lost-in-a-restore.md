# A rack that is lost during a restore keeps the group closed

**Open.** It is what the fix for [a rack that is away beforehand](bug-restore-closes-with-a-rack-away.md) left, as its fixer, a model, noted.

**How it shows.** A restore closes the group, and a cluster with no spare then loses a rack. No cluster opens a session, not even one that has all its hosts.

**Cause.** The restore must save in every shard that it rewrites, and opens the whole group in one step at its end. It cannot be cancelled, as the group is half rewritten.

**Way out.** Bring the rack back, and run the restore again.

**Attempts.** No fix was written.

**Tests.** `RestoreLimitsTest.aRackThatIsLostAfterTheClosingLeavesTheOtherClustersOpen` is expected to fail. `theRestoreEndsOnceThatRackIsBack` shows the way out.
