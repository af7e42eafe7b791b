# A refused host that was put back said that objects do not exist

**Problem.** A group runs 0.3.1, and a retired cluster is still on 0.2.0. One of its hosts misses a change of configuration, starts with 0.4.0, is [refused](../../refusing-older-releases.md),
and is put back, as the manual says. `object show` there was then `NOT_FOUND` for 5 of 5 objects that were at the heir, in both runs on real hosts. It found all five in a run without that start, and in one after the fix.

**Cause.** 0.2.0 overlooks folded chains, so 0.3.1 spells them out for it. That code went with the rest of the allowances for older hosts, on the wrong guess that a refused host does nothing.
But it gossips until it is admitted, and stores the configuration that it hears. The old test of this went too, and with it the only check that a spelled-out file is folded back to the same bytes.

| Option | |
|---|---|
| Take no configuration while the floor is low | A host that is not a voter knows no floor until it reaches a leader, so this would change every restart. Not built |
| Always store the chains spelled out | Every host would write a larger file at each change, for ever. Not built |
| **Spell them out, on disk and to neighbours, while the cluster's floor is 0.2.0** | Chosen. It is what 0.3.1 does on disk |

**Cost.** About 20 lines that serve 0.2.0 alone.

**Test.** `OlderReleasesTest.untilItStops…`. Sending folded chains to a neighbour was not seen on real hosts, where the host stops within a second.
