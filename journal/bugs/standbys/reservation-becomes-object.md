# An id that was reserved before 0.3.1 could become an empty object

**Found by** a review of the limits that 0.4.0 admits, and then shown in the simulator.

**How it showed.** A cluster went dark within a minute of its upgrade, and was retired. Its heir granted an id that nobody had minted.

**Cause.** Those releases gave standbys a reservation as an object, and told them nothing of its mint. Until the first sweep replaces that copy, it stands for either.

**Fix.** Such a copy can be told from all others, as it names a session and has had no grant. The heir treats it as it does [one under a false mark](../recovery/false-finished-mark.md): it waits for the holder, and is `LOST` if that is abandoned.
Doubting every empty minted object would have held up ordinary handovers.

**Cost.** That list's handover does not finish until the cluster returns or is abandoned. Its other objects are served.

**Tests.** `OlderReservationsTest.waitsForItsCluster…` and `andIsLostIfThatIsAbandoned`. They replace one that demanded the empty object.
