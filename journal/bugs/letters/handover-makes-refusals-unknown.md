# During a handover, refused updates and posts were `UNKNOWN` at every repeat

**Found by** a model tester, on real hosts of 0.5.0, with no fault. While a live cluster was being retired, 30 tries of an update with an old tag, and of a post to a deleted object, all ended `UNKNOWN`.

**Cause.** Between clusters `UNAVAILABLE` means both "not done" and "perhaps done". The retired cluster is asked first, and refuses an object with no owner in that way. `Finder` took it for an unanswered try, and hid the heir's refusal.

**Fix.** The host that makes a post or an update knows whether the step ran, and marks a refusal that came before it (`step_not_made`). `Finder` goes by the mark and removes it. It also sends nothing to a cluster that seems dark, so that is no try. An unmarked refusal still counts as perhaps done, as older hosts mark none.

| Not taken | Why |
|---|---|
| Mark what `ClusterRpc` turns from `UNKNOWN` into `UNAVAILABLE` | An older host's refusal would then pass for "not done", and a game would apply its update twice |
| Mark each refusal where it is made | The same refusals come from a standby's copy, after the step has committed |

**What is left.** The mark begins once the group runs 0.5.1. A refusal on the way to the object's primary, as in a failover, still makes that attempt `UNKNOWN`.

**Test.** `StepsInAHandoverTest`.
