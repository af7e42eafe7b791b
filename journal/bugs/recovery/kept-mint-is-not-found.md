# A kept minted object was `NOT_FOUND` in other clusters

**Found by** a tester, a model, on real hosts: 9 objects of 9. Release 0.4.1 was not tried. Fixed in 0.5.0.

**How it showed.** A `survive: rack` object is minted in a and moves to b, which is snapshotted. It is deleted, and a minute later every seat has forgotten it. Then b is put back, and says `--keep-older`. A claim at b got the older state. Claims elsewhere said `NOT_FOUND`.

**Cause.** A verification enters a kept name in the directory again. A minted id has no entry: every search starts at its first home, which believes its own lack of a record.

| Option | Outcome |
|---|---|
| Write the pointer at the first home again | Not built. It can drop nothing, but it revives an escrow that was paid out. Verification is lazy, so `NOT_FOUND` could come before the object does. And hosts of 0.4.1 would not know the request |
| Survey every seat before any `NOT_FOUND` of a minted id, once any cluster has kept older copies | Not built. For ever after, one dark cluster would hold up every such answer |
| **Take the first home's word that the object was deleted** | Kept, as `FirstHome`. The verification's survey already has that answer |

**The rule.** A first home has a record from the mint on, and drops it only after the deletion. It is asked only about older copies that an operator has kept.

| The first home, or its heir | The kept copy |
|---|---|
| Has no record, has lost nothing and was never rebuilt | Becomes a tombstone |
| Has a tombstone of that generation or a later one, which is not lost or reserved | Becomes a tombstone. After a loss it keeps tombstones for ever, so this is no short window |
| Has no record, and was abandoned, gave up the shard or kept older copies | Stays. `Salvage` finds it from there, as before |
| Has no record, and was rebuilt with every write | Stays, since it may lack a mint whose outcome was unknown. It surveys before it says `NOT_FOUND`, and now points to a state that it sees |
| Answers under a later configuration, which may tell of its loss | Is verified again. No test stages this |
| Does not answer | Waits. If the id is stranded there it was not forgotten, and the copy stays |

**The first guess was too small.** It was the first row alone. Tests showed the same disagreement with a tombstone, with a rebuilt first home, and with a state that b was still carrying for c. A tombstone in the snapshot, which would be `LOST` at b, follows the same rule.
The test of a silent first home passed without the fix at first: b's claim went to the first home while the copy was unverified. It now waits for the handover. It still passes with `FirstHome`'s own wait taken out, since a verification waits for the heir's own seat too. So no test holds that wait, and no bug is planted for it.

**Hosts of 0.4.1.** Nothing new is sent or stored, and their answers have the version that the rule needs. One that verifies the copy itself keeps the bug. That is from reading; no mixed group was run.

**Cost.** Nothing on the request path. The proof is as good as the first home's disks: if those were put back and an operator wrongly said `--current`, the objects minted since are already `NOT_FOUND`, and their kept copies are now dropped too.

**Tests.** `KeptMintTest`, and `audit/run forgotten-mints`, which passed its one run on real hosts.
