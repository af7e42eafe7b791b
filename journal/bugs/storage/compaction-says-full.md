# A filling store said that it was full while it compacted

**Found by** a seed. `StoreSpaceTest.aFullStoreSaysSo…` failed on 7 shifts of 16: records took 74.9% of a disk of 64 MiB at the first refusal, where it demands 75%.

**A wrong guess.** That looked like the echoes' overhead. But on 12 of the 16 the store had room again after a rest, and the other four had reached 83%. 0.4.0 stops at 75 to 76% on all 16.

**Cause.** A compaction could copy up to half of the free space, the reserve included, and frees nothing until it ends. Saves are refused whenever less than the reserve is left.

**Fix.** While the store has room, a compaction's optional copies take at most half of what is above the reserve. All 16 shifts then reach 83%, and none has room after a rest.
What it must copy to be worth its checkpoint can still reach the reserve.

**Cost.** Smaller compactions, and so more checkpoints, on a disk that is nearly full. That was not timed.

**Test.** `StoreSpaceTest.itDoesNotSaySoForACompactionsCopies`. On real hosts one fill with states of 16 KB reached 83% with the fix, and one without it too. So only the simulator has shown the bug.

**Still open.** Whether it does reach the reserve depends on when the last compaction begins. On simulated disks of six sizes, five fills reached 83 or 84%, and one stopped at 77.5%. `StoreSpaceTest.norWheneverTheLastCompactionHappensToBegin` is expected to fail.
