# A ruined record under a lodged grant closed its whole shard

Found by a model that read the code, and then shown in the simulator. It was not seen on real hosts.

**Cause.** A primary serves only once it has restored each [lodged grant](../../lodged-grants.md). One that was sent a record as a bare digest, since no source could read it, cannot:
a new head would bring an older state back. So it served nothing.

**Fix.** It postpones that grant, and refuses only its key, and scans. A copy can mend the record at any moment, so the refusal is the handle's own and outlasts the damage.
Within a second of the mend the primary ends that handle, and restores the grant as at any start.

**A first version** still listed such a record among those whose state is damaged. A repair from a standby could then have committed its old head, and the epoch been granted twice. Another model saw that by reading.

**Not taken.** Restoring it under the same handle. A change to that key might be in the tail, and the grant's head would follow it.

**Cost.** Calls that are under way in the shard at that moment are repeated.

**Test.** `LodgedGrantTest.oneWhoseRecordIsRuined…`. It lodges the grant itself, as any primary that can read the record restores it at once.
