# While a host is older, a leader that alone is cut off makes objects `STRANDED`

**Closed in 0.4.0**, which [refuses such hosts](../../refusing-older-releases.md) and so always opens bypasses. Found by the model that fixed [a bug beside it](../standbys/K34-unavailable-for-stranded.md), by reading, and then shown in the simulator.

**How it showed.** A cluster was handing over, and its heir's leader alone lost its route there. Another cluster ran 0.3.0. Within a few seconds claims were `STRANDED`, though the heir's other hosts could reach the objects.

**Cause.** The leader's outlook says who is dark. What corrects it is the [bypass](../networks/leader-cut-from-wan.md), whose messages no host sends until the whole group runs 0.3.1.

**Not tried.** Opening bypasses as soon as the two clusters concerned are upgraded. It would not help where either is older. Nothing is lost, and it ends with the cut or the upgrade.

**Test.** `CutOffLeaderTest`.
