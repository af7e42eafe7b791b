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

A later reading found four things that such a seat needs. No code was written for them.

| Needs | Because |
|---|---|
| Claims at the new seat by an older session | An owner's call finds its record by the seat in its session's id |
| Mints by an older session | Their ids name the old seat as first home, where a blank in a lost shard cannot be told from a loss |
| Ownership that outlasts the handover, or a handover that lasts for weeks | Only a seat's first holder has owners, and heirs, standbys and standing all count on that |
| Revocation by name in every older session | The sweep restores every `survive: cluster` object of a lost shard, and a session keeps at most 4,096 revocations |

Keeping only the session alive would pass the test and the script, and leave a game server that can claim nothing.

| Considered | Why not |
|---|---|
| List the class in `standing_classes`, with no standing | The session lasts, but loses every object of the class, which is the same harm |
| Let the sessions run, and say `LOST` when the last has ended | A game server runs for weeks |
| Record each grant in a second place | That can be lost by the same three disks, and every activation pays for it |
| Tell new clients which shards were lost | It spares only sessions that promise to heed it. It also needs a retired seat that keeps its owners for as long as they like, so its handover would not end |

**Test.** `OpenLossesTest.aGiveUpLeavesTheOwnersOfOtherShardsAlone`, expected to fail.
