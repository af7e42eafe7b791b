# Look-ups of large states ended every host of the cluster

Found by the core, moves and stress testers, all models, who each met it in their own way.

**How it showed.** A reader looked up 210 objects of 4 MiB at once, with `?state`. Hosts with heaps of 256 MiB ran out. Repeating their activations did the same.

**Cause.** The holder kept each state while it confirmed that it still led, and the host that was asked kept it until the slowest cluster had answered. Neither
counted it. A listing or a backup gathered pages of 32 shards in the same way, each with up to a whole state too many.

**Fix.** Both ends take [a permit](claims-crash-the-holder.md). Refusing a whole page of 32 shards would refuse it for ever, so a listing ends its page at the first shard that there
is no room for, and a backup is given an empty page whose token asks for the same one again.

**Cost.** Pages that are dropped are sent twice or more, so an export or a backup of the largest states moves more bytes than it saves.

**Tests.** `LargeBurstTest.lookUpsThatWaitForAFarCluster`, `aListingOfManyShardsAtOnce` and `aBackupOfManyShardsAtOnce`.
