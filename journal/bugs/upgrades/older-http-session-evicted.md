# An HTTP session that is older than a class's protection loses all its objects when cut off

**Open in part.** Found by the model that made [the fix which costs this](../ownership/http-owner-after-protect.md). A cut-off cluster's owners are promised their `survive: rack` objects for an hour more.

**Cause.** A game server that follows the HTTP page of 0.3.0 has two deadlines for its whole session, and learns at each grant which applies. A class that is protected later needs
the earlier one for grants that were told otherwise, and the only way to say so is to shorten the other.

**Fixed.** A class that had `survive: cluster` from the start no longer counts, if it was added to an upgraded group.

Nor does a class in which the session held nothing when it was protected. The sweep that gives the class its standbys already pins each shard and reads every record, again under each new primary.
It now notes the owners that it meets in the controller's log. Once the list is finished, the leader logs that the other sessions have no earlier grant (`EarlyGrants`).
That is a log entry of its own, since a voter that renews may hear of the list's end before it has the notes.

**Wrong guess.** Such a sweep was thought to need a pass and a fence of its own.

**Cost.** A commit at the controller for each lot of records with an owner that is not yet noted, and one at the end. Two new session commands and a field, used only once the cluster runs 0.3.1. Claims pay nothing.

**Still open** for a session that held an object of the class during the sweep, even after it lets go; for every older session until the sweep ends; and for one from before the upgrade.
So a game server that always holds objects of the class gains nothing. No code was run for these.

| Considered | Why not |
|---|---|
| Revoke just the earlier grants when the cut comes | It needs every primary's list of them when some may be down, or all of them in the controller's log |
| Revoke them at the change | That evicts owners where no fault is |
| Leave the lease long | Two owners |
| Log the classes that each session claims in | A commit before each first claim, and it spares fewer sessions |

**Tests.** In `ProtectedWhileHeldTest`, `soDoesOneThatIsOlderThanAClassWhichWasAlwaysProtected` and `soDoesOneThatIsOlderThanAnotherClassesProtection` failed before.
`anEarlyGrantIsNotOverlookedAfterRestarts` fails if the sweep notes nobody. `soDoesOneThatHeldOneOfThemAtTheTime` is expected to fail.
