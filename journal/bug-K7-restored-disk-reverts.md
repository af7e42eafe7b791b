# A cluster whose only voter was put back acts on an older configuration

**Found by** the models that first built it, who listed it as a limit.

**How it showed.** In a group of two, a retired cluster was restored from a copy and cut off. It showed the version before, and granted.

**Cause.** Half of the joined clusters give standing, and here that is itself.

**Fix.** In part. In a group of one or two every version needs each cluster's vote. One that hears of a version for which it holds no vote was put back. It stops with an alarm, and the rebuild that starts it again takes every class for one that [may be older](bug-recover-serves-older.md).

**Why not the rest.** In one run the cluster restarts while the other is dark. In another it is retired, put back, and cut off. Its disk is the
same, and it hears nothing in either. It must serve in the first, or a group of two would stop whenever one half restarts without the other.
A copy from after the last change of configuration is not noticed at all.

**Cost.** A cluster that was put back needs an operator, where it went on with what it had.

**Test.** `RolledBackTest.aVoteThatItForgotStopsIt…`. `norIsAnOlderConfigurationActedOn` is expected to fail.
