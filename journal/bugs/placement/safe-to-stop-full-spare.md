# `safe-to-stop` counted on a spare whose disk was full

**Found by** one of the operator, moves and follow-up testers, all models. Once the host had stopped, every save was `RULES_UNMET`, and `status` showed nothing unmet.

**Cause.** The placer offers a full host as a last resort, and the check took any layout for one that saves.

**Fix.** Full and stopping hosts are left out of the check. In `status` and in previews, a shard that is placed on a full host is unmet, and the host is named.

A spare whose memory is full was suspected too. In the simulator it turns copies away but takes saves, so it counts (`oneWhoseMemoryIsFullDoesSinceItStillTakesSaves`).

**Cost.** None.

**Test.** `SafeToStopTest.aSpareWhoseDiskIsFullDoesNotCount`.
