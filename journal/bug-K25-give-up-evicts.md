# `config give-up` ends every session of its cluster (open)

**Found by** the docs, which admitted it; a model wrote the script.

**How it shows.** A game server whose objects were in no lost shard is asked to release them, and its session ends a minute
later.

**Cause.** A give-up retires the cluster's seat, so that a blank at the new seat means "never existed". Sessions belong to a
seat.

**Why it cannot be fixed for the clients that exist.** Take two runs. In one, a game server also owns an object of the lost shard, and in the other it does not. A
grant is recorded only in its shard, and a renewal names no object, so all that is left is the same. In the first run that object must be `LOST`, and may be started
again, within about 80 s, and its owner must have stopped by then. A lease can end a hold by naming the object, which no host can do, or by ending the session. So the session
ends in both. No data is lost by it.

| Considered | Why not |
|---|---|
| List the class in `standing_classes`, with no standing | The session lasts, but loses every object of the class, which is the same harm |
| Let the sessions run, and say `LOST` when the last has ended | A game server runs for weeks |
| Record each grant in a second place | That can be lost by the same three disks, and every activation pays for it |
| Tell new clients which shards were lost | It spares only sessions that promise to heed it. It also needs a retired seat that keeps its owners for as long as they like, so its handover would not end |

**Test.** `OpenLossesTest.aGiveUpLeavesTheOwnersOfOtherShardsAlone`, expected to fail.
