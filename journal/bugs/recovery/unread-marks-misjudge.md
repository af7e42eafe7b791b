# Replacing an unfinished restore dropped a namesake, or was always refused

**Found by** a model tester, twice each on real hosts, in [the fix for lost marks](lost-mark-misjudges.md).

**How it showed.** A restore was killed, and another group's backup took its place.

- With `--archive --revive-erased`, it said "Such objects are restored", left out a name that a game had erased here since the backup, and exited 0 with no `--force`.
- With hosts of 0.4.0, it was refused whatever the options, though nothing had been erased. The group stayed closed. That was a regression.

**Cause.** A closed group cannot be read. The command took that as if it had found names erased before the backup, and none since.

**The fix of 0.4.1.** It does not try to read a closed group. It says which kind of object would be left out, and needs `--force`, on hosts of any release. It no longer demands `--revive-erased` there, so erased names can stay erased.

That could not name the objects, and an open group that could not be read still only warned.

**The fix of 0.5.0.** A restore never lowers a record's mark, and nothing moves while it runs. So hosts list the marked records of a closed group, and the command judges it as it does an open one. Marks that cannot be read need `--force`.

**Cost.** A closed group now asks for `--revive-erased` where an open one does, and no longer for `--force` if nothing would be left out.

**Tests.** In `NamesakesTest`: `aClosedGroupNamesThose…`, `anUnfinishedRestoreIsReplacedWithoutForce…` and `aRestoreNeedsForceIfTheErasuresCannotBeRead`. And the end of `ErasureTest.noRestoreBringsBackAMintedIdOrANameInAnyGroup`.
