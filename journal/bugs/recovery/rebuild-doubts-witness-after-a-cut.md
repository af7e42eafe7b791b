# A rebuild doubted survivors that went down about the end of a long cut

**Found by** the simulator's `disaster` seeds 634 and 774 at a8a2177a.

**How it showed.** Every shard was listed as lost until `--keep-older`, though the survivors had everything and the other clusters knew so.

**Cause.** The survivors remembered the other clusters as [out of reach](rebuild-believes-absent-witness.md). The lost hosts took that back, but only in a log that the survivors no longer followed.

**Failed attempt.** Taking it back sooner only narrows the window: the survivors may go down during the cut.

**Fix.** The leader tells each witness the position at which it last logged it as in reach. Survivors believe a witness that names a later one than their own entry. That is just what they
would have done, had they seen the entry. The leader also takes the entry back at the first contact, and not one or two renewals later.

**Not taken.** Believing any witness that was told after the entry that doubts it. One message through a cut that then goes on would be enough.

**What is left.** If the working hosts are destroyed before they have told anyone, the survivors' disks and the other clusters are the same as if they had saved on a new host during the cut. That takes `--keep-older`.

**Cost.** One more call to each cluster when one goes dark or is back.

**Since replaced.** Witnesses no longer vouch, and this fix went with that. See [the two questions](../../rebuild-questions.md).

**Tests.** `UnknownToTheSurvivorTest.orWasCutOffUntilAfterTheSurvivorWentDown`, and `aChangeDuringACutThatEnded` against believing too much.
