# After `--keep-older`, an object that was on its way there was `LOST`

**Found by** the simulator's `disaster` seeds, once a lone cluster's operator kept older copies: one run of 261.

**How it showed.** An object had left for a cluster, which was rebuilt before it had collected the state. After `--keep-older` the object was `LOST`, though its sender still had the state.

**Cause.** Kept copies count as a loss for `Salvage`, which is asked before the carrier is. The sender's state may be older, since the object may have arrived and
been written, but that is what the operator has agreed to.

**Fix.** Where older copies were kept and no seat's records are gone, `Salvage` installs a state that is still carried, in the new era. A look-up shows it.

**Left.** That happens at the first claim. A backup that was taken before then [recorded the object as `LOST`](../backups/backup-loses-kept-arrival.md).

**Cost.** None.

**Test.** `KeptArrivalTest`.
