# Names deleted in a gap were never told if their cluster retired

**Found by** a model tester. The feed showed ten of ten alive for good.

**Cause.** The handover took the tombstones, and a base was searched only for missing minted ids.

**Fix.** It is searched for any id. The line comes last in the object's last known generation, which a name that is made again passes.

**Test.** `SoundnessTest.anObjectThatWentDuringAGapIsToldAsDeleted`.

**Tried first.** The last order of the era, which is safe only for minted ids.
