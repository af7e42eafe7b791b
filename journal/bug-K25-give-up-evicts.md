# `config give-up` ends every session of its cluster (open)

**Found by** the docs, which admitted it; a model wrote the script.

**How it shows.** A game server whose objects were in no lost shard is asked to release them, and its session ends a minute
later.

**Cause.** A give-up retires the cluster's seat, so that a blank at the new seat means "never existed". Sessions belong to a
seat.

**Why it is open.** A lost shard cannot say who owned its objects, and their owners must stop before anything is granted again.
A host can only tell them by ending every session. Sparing the others needs clients that are told which shards were lost, drop
just those objects, and say so; clients of the released versions would still have to be evicted. It also needs a seat that goes
on granting in some shards and not in others. That was thought through and not built. No data is lost by it.

**Test.** `OpenLossesTest.aGiveUpLeavesTheOwnersOfOtherShardsAlone`, expected to fail.
