# Replacing an unfinished restore dropped a namesake, or was always refused

**Found by** a model tester, twice each on real hosts, in [the fix for lost marks](bug-lost-mark-misjudges.md).

**How it showed.** A restore was killed, and another group's backup took its place.

- With `--archive --revive-erased`, it said "Such objects are restored", left out a name that a game had erased here since the backup, and exited 0 with no `--force`.
- With hosts of 0.4.0, it was refused whatever the options, though nothing had been erased. The group stayed closed. That was a regression.

**Cause.** A closed group cannot be read. The command took that as if it had found names erased before the backup, and none since.

**Fix.** It does not try to read a closed group. It says which kind of object would be left out, and needs `--force`, on hosts of any release. It no longer demands `--revive-erased` there, so erased names can stay erased.

**What is left.** It cannot name those objects, and only counts them afterwards. Naming them needs hosts to serve tombstones while closed, which was not tried. From reading: if an open group passes the check of its shards and then cannot be read, `--archive --revive-erased` still only warns.

**Cost.** None. It saves about 15 s of retries while the group is closed.

**Tests.** `NamesakesTest.butTheirUnfinishedRestoreCanBeReplaced`, and the end of `ErasureTest.noRestoreBringsBackAMintedIdOrANameInAnyGroup`. `NamesakesTest.andThoseThatItWouldLeaveOutAreNamed` is expected to fail.
