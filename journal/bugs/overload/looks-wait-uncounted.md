# Looks that waited for a paused replica ended their primary

**Found by** a model tester, on real hosts. At 100 looks a second at a state of 4 MiB, a pause of 3 s ran a heap of 512 MiB out.

**Cause.** A state was counted only until its turn ended, and a look waits for its replicas after that.

**Fix.** It is counted until it is in a socket's buffer. [`look-burst-kills-host`](look-burst-kills-host.md) has the mechanism and its cost.

**Test.** `LookBurstTest`.
