# Hosts run beside the last release only

**The problem.** 0.4.1 ran beside 0.4.0 and 0.3.1, at the price of 59 checks of the release in the core. Each was a second behaviour that every new mechanism had to meet.

**The decision.** 0.5.0 runs beside 0.4.1 alone. `Upgrade` already idles a cluster until its floor has reached the oldest peer, and a cluster with an older card is cut off, so most checks became constant. Removing them took about 500 lines from the product.

**What had to stay.**

- Whatever a state machine decides by the floor, since an old log must replay as it was first applied.
- The floor's hold on the identity file and the log's formats. A host that is upgraded too early stops, and must be able to go back.
- Reading replication's batches as messages, and saying `reads_flat`. A host of 0.4.1 opens each link so.
- The refusal of letters while a cluster is on 0.3.1. The review had listed it as dead, as 0.5.0 has no dealings with such a cluster. But a cluster of 0.4.1 has, and could pass an envelope on to it. Changes of configuration need no such check, as they are refused while a cluster that is too old runs.

**What it did to the tests.** Four tests of old *data* had made that data by running a simulated host with an old number, through the very branches that went. They now write it themselves: a part that is not marked as awaited, an erasure that the directory never heard of, a term that settled short, and a copy that was lost unnoted.
