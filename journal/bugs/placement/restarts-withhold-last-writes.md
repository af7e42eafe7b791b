# An acknowledged write is withheld if every member restarts and one stays away

**Fixed, but for the writes of the last second or so.** Found by the model that fixed [a bug beside it](../commands/unknown-write-shown-short.md), by reading, and then shown in the simulator.

**How it showed.** A cluster of three hosts lost power after a save, and two came back. A minute later the object was `UNAVAILABLE`. With all three back it is served.

**Cause.** Commits are not synced, so a restarted member cannot tell an acknowledged write in its tail from one that reached too few racks. With no substitute, it cannot be committed again in full. That fix had caused it.
A restart learnt of a commit only from its replica's next frame, so an idle shard's last write was withheld however old it was.

**Fix.** The [ledger](../storage/unnoticed-ruin-loses-shard.md) already notes within a second each commit that no frame has carried, but replay heeded that only for a replica with a ruined entry. It now does for all.

**A first attempt** had an idle replica write its metadata again. It was left out because owners then lost their leases in `StarvedHostsTest.leasesOutlastThatWithTheLongestStallsToo`.
On later code that case passed 80 seeds with the frame and without, so it was most likely [a bug of its own](../hosts/starved-rack-evicts.md), shown by a shift in timing. The frame was never needed.

**What is left.** Take two runs that lose power just after the two returning members have synced [the word](../recovery/rebuild-revives-dropped-write.md) for a write. In one the third had synced it too, and the write was acknowledged.
In the other it had not, and would drop the write in a rebuild, so it must not be shown. The two disks are the same in both. Only a third sync in a row before each acknowledgement would tell them apart.
That was not tried: [slow disks](../hosts/slow-syncs-stop-saves.md) already take saves near a client's limit. `--resume-without` does not help, as it speaks only of the disks that are back.

**A wrong guess.** The first test, on a whole cluster, failed before it reaches the shard. Its three hosts are the controller's voters too, and with one away
they open no session: "this host gives no lease until its cluster is in touch with the others". Release 0.3.0 does the same. That is [a bug of its own](../rollbacks/majority-is-not-enough.md).

**Cost.** Nothing more is written. A restart decodes the ledger, about 35 bytes for each change that it replays; that was not timed.

**Tests.** `ForgottenCommitTest.anIdleShardsLastWrite…` and `LedgerTest.aCommitThatNoFrameCarried…` fail without the fix. `ForgottenCommitTest.norIsOneThatWasJustAcknowledged` is expected to fail.
`RestartTest.aRestartedPrimaryIsNotDeposed…` needs a forgotten commit, so it now puts back the disk from before the ledger's note. It still fails with its planted bug.
