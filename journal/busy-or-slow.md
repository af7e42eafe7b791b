# A busy cluster is not a slow host

**The problem.** The first lab of 150 processes, on one machine that other work had already filled,
took 91 s to create 23,000 objects. The leaders' logs showed 217 replacements of hosts that were all
healthy. Each replacement issued hundreds of terms and started copies, which made more hosts late.

The limit that was meant to prevent this, at most a third of the hosts blamed at once, only set the
size of the wheel: blame is lifted after a second or so, and the next third is taken.

| Option | For | Against |
|---|---|---|
| Call a batch late after longer than 500 ms | One constant | A single slow host stalls its shards for that long, always |
| Blame nobody while many are late | Ends the wheel | A rack that is cut from its peers but not from the leader makes everyone accuse everyone, for ever |
| **While many are late, blame only for batches 2 s late** | Ends the wheel; a cut is still mended | An overload deep enough to hold batches for 2 s still replaces hosts |

"Many" is more than a third of the hosts, each called late by two others within 3 s. It takes two,
since one half-connected host accuses all its peers.

In the simulator, with every disk of 24 hosts taking 250 ms to sync for 30 s (`BusyClusterTest`), the
replacements fell from 70 to none.

The load generator had its share of the blame. Its preload kept 1,024 creations open for each cluster
and thread, and a creation is a write in five clusters. It now starts with 32, and widens only while
objects take under 600 ms.
