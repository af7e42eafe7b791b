# A cluster whose only voter was put back acts on an older configuration

**Found by** the models that first built it, who listed it as a limit.

**How it showed.** In a group of two, a retired cluster was restored from a copy and cut off. It showed the version before, and granted.

**Cause.** Half of the joined clusters give standing, and here that is itself.

**Fix.** In part. In a group of one or two every version needs each cluster's vote. One that hears of a version for which it holds no vote was put back. It stops with an alarm, and the rebuild that starts it again takes every class for one that [may be older](bug-recover-serves-older.md).

A folder that was copied file by file is noticed before any contact, since its `FORMAT` has another creation time (`gossip.FolderOrigin`). In a group of two such a host
shows no version, and as leader has no standing, until the other cluster has answered once.

**Why not the rest.** In one run the cluster restarts while the other is dark. In another it is retired, put back as an image of the device, and cut off. Its disk is the
same, bit for bit, and it hears nothing in either. It must serve in the first, or a group of two would stop whenever one half restarts without the other.

**Not taken.** The file's change time, which a `chown` at every start of a container would alter; and its inode's number, which is given out again.

**Cost.** A cluster that was put back needs an operator. A folder that is moved while the other cluster is dark waits, until that answers or `files/origin` is deleted.

**Tests.** `RolledBackTest.aVoteThatItForgotStopsIt…` and `aFolderThatWasCopiedBack…`. `norIsAnOlderConfigurationActedOn` is expected to fail.
