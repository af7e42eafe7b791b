# An update at an heir repeated the epoch of a dark cluster's grant

**Found by** the simulator: `ONE_OWNER_PER_EPOCH` failed on 2 of the 1,069 seeds of `--seeds 2000001..2135000 --with disaster,outage,slow_handover`. They are 2131239 and 2048982, which replay at 61bd9b00. No release has updates.

**How it showed.** A protected object moved to a cluster and was granted there, just as that went dark. The cluster was retired. An `update` at its heir then answered with a tag that had the epoch of that grant. No write was lost, and none of the old owner's was accepted, since those go only to the first holder.

**Cause.** An arrival is granted once it has committed at home, before any standby has it, because its sender still carries the state. An heir that finds no copy collects that state, at the same generation and with no grant. That was safe while heirs never granted: each claim moves the object on, to the next generation. An update is a grant that is made in place, so it took grant 1 again.

**Wrong guesses.** The disaster, the abandonment, and the two commits on [ties between candidates](../recovery/letter-ties-with-arrival.md) were all suspected, and none takes part. Logging each committed head showed the collection in both seeds. Their outage helps, as it takes objects in while no standby hears of it.

| Option | Outcome |
|---|---|
| Raise the generation when an heir collects, as when it inherits | Not built. Records that 0.4.1 has collected would stay as they are, and one release would collect at another generation than the other |
| Let an heir's first update begin a generation | Not built. By reading, it can make two objects: a survivor logs such an update that never commits, the others send the object away at that same generation, and after a rebuild the arrival does not outdate the survivor's record |
| Grant an arrival only once a standby has it | Not built. Every protected move would wait for another trip |
| **An update never takes a generation's first grant** | Kept. It needs no knowledge of the holder, and changes no generation or format |

**Why one is enough.** Every later turn on the record first waits until a standby has the arrival. From then on an heir inherits it, which raises the generation.

**Cost.** One number of a generation's 16 million.

**The recorder.** Both seeds still failed after the fix. The history never had the epoch that an update was answered with, but its tag's plus one. It now foretells the skipped number too, and fails the run if an answer differs from what it foretold. Both seeds then pass.

**Tests.** `UncopiedArrivalTest.anUpdateAtAnHeir…` got the same epoch twice before the fix, for a name and a minted id, with no disaster. `itIsNotGrantedAgain…` holds the bound of one grant.
