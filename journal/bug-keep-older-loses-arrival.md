# After `--keep-older`, an object that was on its way there is `LOST`

**Open.** Found by the simulator's `disaster` seeds, once a lone cluster's operator kept older copies: one run of 261.

**How it shows.** An object has left for a cluster, which is rebuilt before it has collected the state. After `--keep-older` the object is `LOST`, though its sender still has the state.

**Cause**, from reading. Kept copies count as a loss for `Salvage`, which is asked before the carrier is. The sender's state may be older, since the object may have arrived and
been written, but that is what the operator has agreed to.

No fix has been tried.

**Test.** `KeptArrivalTest`, which is expected to fail.
