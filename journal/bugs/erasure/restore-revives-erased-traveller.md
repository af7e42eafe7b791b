# A restore brought an erased object back if its id was on its way to another cluster

**Found by** model testers, on real hosts of 0.5.0, as `restore-revives-erased-traveller` and `restore-revives-erased-mint`. It took no fault. In their runs 5 to 19 of 32 to 40 travelling names came back, and 10 of 10 minted ids.

**Cause.** The mark of an erasure travels with its id, so in mid-move only the sender's pointer has it. A restore asked the receiver's head. For a minted id it went by the last head that it met, which was an older pointer, and its sweep then purged the pointer that carried the tombstone.

**The same mistake elsewhere,** each reproduced in the simulator first:

- A restore that put or deleted the name's next object dropped the mark, so an older backup revived the erased one later.
- A name that a restore deleted lost its fence against old posts.

A closed group's list of marks left out pointers too, by reading.

**Fix.** Both trails end at the latest head, which may be a pointer. A rewrite carries [the name's fields](../../roles-of-fields.md) from the pointers that led to it, and the receiver keeps the larger mark. While some host is older, a restore that would meet such an id is refused, and opens the group again.

**Cost.** A few bytes in the rewrite of each name that has moved. In a mixed group, one more era and a listing of ids.

**Test.** `RestoreInMidMoveTest`, whose eight cases all failed before.
