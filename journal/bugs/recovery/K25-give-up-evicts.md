# `config give-up` ends every session of its cluster (open in part)

**Found by** the docs, which admitted it; a model wrote the script.

**How it shows.** A game server whose objects were in no lost shard is asked to release them, and its session ends a minute
later.

**Cause.** A give-up retires the cluster's seat, so that a blank at the new seat means "never existed". Sessions belong to a
seat.

## Fixed: a loss in the directory alone

The directory has no owners. All that it needs is a member that has not forgotten. So the cluster keeps its seat, and a seat that is never joined takes its places
in the directory (`Seats.keeperFor`). The directory sees the same change as before, and sessions see none. A rebuild still takes a new seat.

**Wrong guess.** This too was thought to need sessions that outlast their seat.

**A trap.** `abandon` counted its wait from a cluster's last seat, which may now be such a keeper, removed long before. It goes by the latest removal.

**Cost.** None at run time. It needs the gate, so a give-up that is the first change after the upgrade still ends the sessions.

**Tests.** `DirectoryGiveUpTest`, of which five cases failed without it. On eight real hosts, 13 directory shards were wiped and given up, and the owner went on saving and claiming.
120 seeds passed with the simulator altered to give up directory shards at random, which 63 of them did. Those shards were not emptied.

## Open: a loss in a class

That is the usual case, since hosts that lose their disks have shards of every table. Standbys' copies share their shards with the cluster's own objects, so they are no case of their own.
A lost shard cannot say who owned its objects, and their owners must stop before anything is granted again. No data is lost by it.

**Tried.** [A patch](../../../experiments/lasting-sessions/README.md) lets sessions outlast their seat. They claim at the new one, an owner's call looks under each seat in turn, and a mint leaves a pointer at the old one.
A lost name is revoked in every older session before it is inherited. The open test then passes, a bystander saves, claims and mints, and a lost name's owner stops in time. Four other tests fail:

| What happened | Why | What it would take |
|---|---|---|
| A repeat of a mint brought a lost object back, empty | A blank in the lost shard is the same for a new mint and for the repeat of a lost one | Knowing the session's highest request at the loss. Only the client does, and released clients do not say |
| The owner of a lost minted id overlapped the next | The patch revokes no minted id, since every new mint in the shard would then wait 11 s | Revoking for every caller but the mint, which leaves the row above |
| The handover never ended | One owner keeps the old seat's list unfinished | Handing a record over with its owner |
| After a later cut and retirement, the heir granted a `survive: cluster` object that was still owned | It counts its 22 s from the old seat's removal, which was long before | Counting from the cluster's retirement, for heirs, standbys and parting alike |

The first defeated it: the session must either be refused its mints in the lost shards for life, or may undo a `LOST`. The others look like work, and were not tried.
By reading, the sweep would also revoke every `survive: cluster` object of a lost shard, and a session keeps at most 4,096 revocations.

| Considered | Why not |
|---|---|
| Keep only the session alive | It passes the test and the script, and leaves a game server that can claim nothing |
| List the class in `standing_classes`, with no standing | The session lasts, but loses every object of the class, which is the same harm |
| Let the sessions run, and say `LOST` when the last has ended | A game server runs for weeks |
| Record each grant in a second place | That can be lost by the same three disks, and every activation pays for it |
| Tell new clients which shards were lost | It spares only sessions that promise to heed it, and needs the last two rows above too |

**Test.** `OpenLossesTest.aGiveUpLeavesTheOwnersOfOtherShardsAlone`, expected to fail.
