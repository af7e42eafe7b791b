# Hosts that were declared lost ran on as a second cluster

**Found by** the models that first built it, who listed it as a limit.

**How it showed.** Three hosts of five were cut off, and the other two rebuilt. Both sides saved the same objects.

**Cause.** The two had one cluster id, and nothing told the rest of the group which was which.

**Fix.** In part. The configuration names the controller's era that a rebuild began, and a host of an earlier one that hears so leaves its
controller and serves nothing. Classes that the lost hosts can save to alone are [lost](bug-recover-serves-older.md) on the rebuilt side, so both sides
save only after a further command.

**Why not the rest.** To the lost hosts, a minority that is cut off looks the same whether it is rebuilt or not, and they must serve if it
is not. To the survivors, hosts that are off look like hosts that are cut off. From three clusters on the lost side's standing ends; with fewer, only contact shows it.

**Cost.** None beyond a rebuild's.

**Test.** `RebuildTest.hostsThatWereOnlyCutOffStop…`. `soDoThoseThatCannotHearOfIt` is expected to fail.
