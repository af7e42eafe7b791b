# An HTTP session that is older than a class's protection loses all its objects when cut off

**Open in part.** Found by the model that made [the fix which costs this](bug-http-owner-after-protect.md). A cut-off cluster's owners are promised their `survive: rack` objects for an hour more.

**Cause.** A game server that follows the HTTP page of 0.3.0 has two deadlines for its whole session, and learns at each grant which applies. A class that is protected later needs
the earlier one for grants that were told otherwise, and the only way to say so is to shorten the other.

**Fixed.** A class that had `survive: cluster` from the start no longer counts, if it was added to an upgraded group.

**Tried,** on paper. Revoking just those grants when the cut comes needs every primary's list of them, at the moment when some may be down, and the lease must be short until all have answered.
Revoking them at the change would evict owners where no fault is. Leaving the lease long gives two owners.

Two more designs, neither built. The controller could log which classes each session has claimed in, so that only those shorten its lease; that puts a commit before each session's first claim in a class, and helps no session from before the upgrade.
Or a sweep of the class could show, after the protection has settled, that a session has no earlier grant left; that reads every record, and must be fenced against each change of primary.

**Tests.** `ProtectedWhileHeldTest.soDoesOneThatIsOlderThanAClassWhichWasAlwaysProtected`, which failed before. `soDoesOneThatIsOlderThanAnotherClassesProtection` is expected to fail.
