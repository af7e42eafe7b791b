# Claimants on the owner's own client lost their turn

**Found by** the clients tester, a model, twice of two on real hosts, with no fault.

**How it showed.** Three takes on one Java client were granted newest first, so the oldest login kept the player. And a `wait` or `take` there was passed by a later `wait` of another client.

**Cause.** The client put each take at the front of its own queue, though hosts had been changed to keep takes in order. And a claimant behind its own client's hold
sends nothing until that ends, so it has no place in the host's line. Release 0.3.0 has that too.

**Fix.** Takes queue behind takes.

**Open** as `own-claimant-is-passed`: the second part. The claim would have to be sent while the hold lasts, without `replace_own`, and its grant kept back until the hold's last call
has been answered. That was not built. The claimant joins the line once the owner has let go, so it is late and not starved.

**Cost.** None.

**Tests.** `TurnsTest.takesAreServedInOrderAndBeforeAnyWait`, which failed before. `OwnClaimantsTest` is expected to fail.
