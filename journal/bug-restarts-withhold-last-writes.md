# An acknowledged write is withheld if every member restarts and one stays away

**Open.** Found by the model that fixed [a bug beside it](bug-unknown-write-shown-short.md), by reading, and then shown in the simulator.

**How it showed.** A cluster of three hosts lost power after a save, and two came back. A minute later the object was `UNAVAILABLE`. With all three back it is served.

**Cause.** Commits are not synced, so a restarted member cannot tell an acknowledged write in its tail from one that reached too few racks. With no substitute, it cannot be committed again in full. That fix had caused it.

**Tried.** A commit reaches the disk only with its replica's next frame, so an idle shard's last write is withheld however old it is. Having a replica that has been idle for a second write its metadata again
cured that, and passed `ForgottenCommitTest`'s first case and seeds 1 to 130. But with it owners lost their leases in `StarvedHostsTest.leasesOutlastThatWithTheLongestStallsToo`, so it was left out.
That was not traced. A shift in timing may only have shown a weakness of the leases.

**What that would leave.** Take two runs that lose power just after the two returning members have synced [the word](bug-rebuild-revives-dropped-write.md) for a write. In one the third had synced it too, and the write was acknowledged.
In the other it had not, and would drop the write in a rebuild, so it must not be shown. The two disks are the same in both. Only a third sync in a row before each acknowledgement would tell them apart.
That was not tried: [slow disks](bug-slow-syncs-stop-saves.md) already take saves near a client's limit.

**A wrong guess.** The first test, `ShortArrivalTest.soItIsIfEveryMemberRestartsAndOneStaysAway`, fails before it reaches the shard. Its three hosts are the controller's voters too, and with one away
they open no session: "this host gives no lease until its cluster is in touch with the others". Release 0.3.0 does the same. That test is still expected to fail.

**Tests.** `ForgottenCommitTest`, whose two cases are expected to fail.
