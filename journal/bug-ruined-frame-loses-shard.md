# One frame that is ruined on every replica can still lose its shard

**Open.** Left by the model that fixed [a bug beside it](bug-unnoticed-ruin-loses-shard.md), which found it by reading. It was then shown in the simulator.

**How it showed.** A shard's three members lost power, and the same frame was spoilt on each beyond what a checksum or parity mends. All three replicas were dropped, so the shard was lost, with a sound record in it.
With one replica spared nothing is lost. No wrong answer is given.

**Cause.** A replay that cannot stand in for a frame drops its replica, which could otherwise be believed while it is older.

| The frame | Why the ledger cannot stand in | A fix would need |
|---|---|---|
| The latest metadata | It lists that there was such a frame, but not the term, history and gaps in it | A second copy of each, and every vouching writes one |
| Part of a checkpoint | Nothing else names those rows, so any key that is not found could be one of them | A ledger of rows, or a replica that serves only the keys that it has |
| A change not known to have committed | It has only the key's hash, so the entry can be sent to nobody. Dropping it could undo an acknowledged write | Tails that carry an entry with no key, between hosts too |

A change that an earlier release wrote has no line in the ledger, and costs its replica too. That case has no test.

**Not tried.** Each fix changes what is stored or sent. The fault must hit the same shard on every disk, and all of them must restart before a compaction writes that frame anew.

**Tests.** Three cases of `RuinedOnEveryReplicaTest` are expected to fail. `oneSoundReplicaKeepsTheShard` is their control.
