# Near capacity, healthy hosts were set aside one after another

**Found by** a run on thirty real machines, with no fault.

**How it showed.** A cluster of 16 set a host aside ten times. Two thirds of its shards went short, 2.1 million calls were shed, and the local p99 was seconds for 110 s.

**Cause.** A loop that is nearly full answers many times later than one with a little to spare, and the judge took that for sickness. Each verdict gave the others more work and a repair, which filled the next loop.

**Fix.** Where the witnesses have no room for a host's work, the accused is examined first. Only lost processor time, stalls, or a slow disk or network count against it. [The journal](../../verdicts-near-capacity.md) has the options and the reruns.

**Cost.** There a moderately sick host stays for up to 10 s, and a silent one for 0.55 s in place of 0.15.

**Test.** `NearlyFullClusterTest`.
