# `config give-up` ends every session of its cluster (open)

**Found by** the docs, which admitted it; a model wrote the script.

**How it shows.** A game server whose objects were in no lost shard is asked to release them, and its session ends a minute
later.

**Cause.** A give-up retires the cluster's seat, so that a blank at the new seat means "never existed". Sessions belong to a
seat.

**Why it is open.** A lost shard cannot say who owned its objects, and their owners must stop before anything is granted again. No data is lost by it.

It was argued that no fix is possible, since no host can name those objects. A tester, a model, showed that to be wrong. A claimant names one, and the clients drop any hold at or below a
revoked epoch, so it could be revoked in every older session when it is claimed. Shards that kept only the directory or standbys' copies have no owners at all. Either needs a seat whose
sessions outlast its retirement. That was not built.

| Considered | Why not |
|---|---|
| List the class in `standing_classes`, with no standing | The session lasts, but loses every object of the class, which is the same harm |
| Let the sessions run, and say `LOST` when the last has ended | A game server runs for weeks |
| Record each grant in a second place | That can be lost by the same three disks, and every activation pays for it |
| Tell new clients which shards were lost | It spares only sessions that promise to heed it. It also needs a retired seat that keeps its owners for as long as they like, so its handover would not end |

**Test.** `OpenLossesTest.aGiveUpLeavesTheOwnersOfOtherShardsAlone`, expected to fail.
