# One flipped bit on one of three disks kept a shard closed after a power cut

Found by the storage tester, a model.

**How it showed.** The old primary had one entry more than its backups, never acknowledged, with a damaged state. It declined to lead, and was chosen again for ever.

**Cause.** The longest tail outranked having declined. And a damaged state could not be sent at all, so if it was damaged on every member, all declined.

**Fix.** Two other disks that reached the term, and are not in doubt, outrank one that declined. With only one other, which may have been rolled back, it stays the
choice. A host that is still the primary 4 s after the controller heard it decline leads anyway, and sends such entries with `body_lost`. A member that
has the entry keeps its own copy, and mends the primary's. A head that is sent so keeps the member's body if that disk has no gaps.

**Not taken.** Sending `body_lost` at once: that would commit the unacknowledged write, and lose an object that was sound on every disk.

**Cost.** One optional field, sent once the cluster runs 0.3.1. In the worst case the shard waits about 5 s. With two replicas, or with the third down,
a damaged write that was never acknowledged does cost its record.

**Test.** `DamagedStateTest`.
