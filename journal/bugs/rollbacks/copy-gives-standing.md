# A copy of a one-host cluster revived a retired cluster

**Found by** a model tester, on real hosts. Release 0.4.0 has it too.

**How it showed.** Cluster c was cut off, and a and b retired it. An earlier copy of a's only host then started on c's side. c granted a protected object's older state, and acknowledged a save of it.

**Cause.** Only the clusters that a sole voter asked looked at its lock, and only for one standing. The copy and c were two of three, and had not voted.

**Fix.** A sole voter logs its own lock once it has standing. If it starts with another, its own word does not count towards half of the clusters, as was already so in a group of two. It then hears from another member of every majority that the original can have been in.
Until then [the standing that it gives counts for less](copy-votes.md), and it keeps no standby's copy.

**Cost.** On c's side this looks just like a reboot of a while b is dark, so both are refused. A one-host cluster of three that reboots beside a dark one waits for it or for `cluster recover --current`, and the third has no standing meanwhile.
In a group of five or more, one dark cluster holds nothing up. A restart of the process waits for nothing.

**Tests.** `SoleVoterCloneTest.norDoesItGiveStanding…` and `soARebootBesideADarkCluster…`.
