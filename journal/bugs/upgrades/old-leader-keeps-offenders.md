# An upgrade from 0.2.0 stopped saves for as long as the old leader stayed

**Found by** one of the operator, moves and follow-up testers, all models. Under `disk != HDD`, upgraded primaries refused saves on a host tagged `hdd`. The old leader saw nothing to move.

**Cause.** The two releases read the rule differently, and each host went by its own.

**Fix.** Until no host of the cluster runs 0.2.0, all read rules as it does (`AsText`, chosen in `Tables`). Making only the primaries lenient would have left the mirror image: a new planner that places what an old primary refuses.

**Cost.** The new reading, and the moves that it causes, begin when the last host is upgraded.

**Test.** `OlderRulesTest`.

**Since 0.4.0**, which [refuses such hosts](../../refusing-older-releases.md), this fix and its tests are gone.
