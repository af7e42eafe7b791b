# An erasure missed a replica that moved meanwhile

**Found by** a model tester. It exited 0, and a fourth host had the state.

**Cause.** A host without the shard was done at once, and was then sent the change that was kept for an archiver.

**Fix.** Hosts are asked in two rounds. After the first there is no such change to send.

**Test.** `ErasureTest.hostsAreAskedInTwoRoundsOfRequestsThatTheyCanRead`.

**Cost.** Each host rewrites its log twice.
