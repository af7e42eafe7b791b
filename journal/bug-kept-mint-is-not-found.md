# A kept minted object is `NOT_FOUND` in other clusters

**Open. Found by** a tester, a model, on real hosts: 9 objects of 9. Release 0.4.1 was not tried.

**How it shows.** A `survive: rack` object is minted in a and moves to b, which is snapshotted. It is deleted, and a minute later every seat has forgotten it. Then b is put back, and says `--keep-older`. A claim at b gets the older state, as the operator agreed. Claims elsewhere say `NOT_FOUND`.

**Cause.** A verification enters a kept name in the directory again, but nothing restores a minted id's pointer at its first home.

**Not built.** A first home that has lost nothing, and has no record of its id, proves the deletion, so the candidate could be dropped.

**Test.** `audit/run forgotten-mints` fails.
