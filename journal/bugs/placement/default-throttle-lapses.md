# In cells the default throttle lapsed after ten seconds

**Found by** a review of 0.5.0's promises.

**How it showed.** `repair` showed a rate, which did not bound a long repair. That could fill a slow link.

**Cause.** It was [meant](../../repair-in-cells.md): four hosts make all of a lost host's copies, and at 32 MiB a second that takes long.

**Fix.** The rate that is shown always holds. In cells its default is 64 MiB a second, at which a lost host of 5 GiB takes 20 s. At 32 it would take 40, where the goal is 32.

**Cost.** Idle hosts on a fast network copied quicker than that. With hundreds of gigabytes on a host, set a higher rate. There is one rate, so drains, balancing and the move into cells may also go at 64 in place of 32, as far as players do not feel them.

The default has since become [64 everywhere](../../cheaper-moves.md#repair).

**Test.** `ThrottleTest`.
