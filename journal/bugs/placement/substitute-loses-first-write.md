# A substitute that had lost its first write let a rebuild drop an acknowledged save

**Found by** a search of schedules in a small model of committing, and then shown in the simulator against release 0.3.1's code.

**How it showed.** A backup died with a record, but without the word that [vouches](../recovery/rebuild-revives-dropped-write.md) for it. Its rack-mate stood in, and the save was acknowledged as the new term opened.
The cluster then lost power, the other two racks for good. The substitute's last write was damaged, and so was that write's mark. The rebuild granted the state before the save, and refused nothing.

| Scenario | Before | After |
|---|---|---|
| The shard layer alone; 20 seeds, three kinds of damage | 60 of 60 older | None |
| A group of three clusters, with a game server; 20 seeds | 20 of 20 older | None |

The other clusters were no help, as the power went before they had heard of the term. The group's scenario at first showed nothing: other shards' terms had made the substitute write again. It needs those held back.

**Cause.** A disk that [may have lost its last write](../recovery/rebuild-drops-vouched-write.md) doubts each record that it has without the word. That rests on the word being a later write than the record.
But a term's start carries the primary's word along with its tail, so a new member took both in one write. With that write gone it had no record to doubt, and its rack-mate had no reason to.

**Fix.** The start's word does not count toward committing its tail. Once a member has joined, the primary sends the word again, and the member writes it though it is no news.

| Not taken | Why |
|---|---|
| Leave the word out of the start | The tail may hold a save that an earlier term acknowledged. A new member would have it as unvouched, and outrank the disks that know better |
| Doubt every class when any survivor may lack its last write | An operator would be needed after more power cuts, and the rack-mate would have to be told to keep its record |
| Every member of every new term syncs twice, as in the model | Most terms start with no tail |

**Cost.** One more message and sync for each backup, where a term starts with entries that are already vouched for. It runs beside the controller's commit that opens the term. No field is new.
A primary or substitute that runs 0.3.1 keeps the bug.

**Beside it** lay [another bug](substitute-loses-its-copy.md), where the substitute's whole copy is gone.

**Test.** `SubstitutesLastWriteTest`.
