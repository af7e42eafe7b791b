# After a rebuild, one class's missing shards held up every other class

**Found by** the core tester, a model, in a storm and then twice of two by script.

**How it showed.** A cluster had been abandoned long before. Another lost two racks of three and was rebuilt, and the lost shards of a one-replica class were given up.
Every intact object of a three-replica class was then `UNAVAILABLE`, and the handover never ended, until `cluster recover --keep-older`. The runbook did not say so.

**Cause.** A seat that was retired before the survivors' last configuration holds nothing up, provided that they had every record then. That was judged once for the whole cluster.

**Fix.** It is judged for each class. The class that lacks a shard is still refused in such a group, with a message that names the command, and the runbook now has that step.
Judging each shard would spare its other shards too, but would put a list of shards in the configuration for each rebuild.

**Cost.** A few bytes of configuration for each rebuild.

**Test.** `RebuildTest.norDoesItIfTheSurvivorLacksShardsOfAnotherClass`, which failed before.
