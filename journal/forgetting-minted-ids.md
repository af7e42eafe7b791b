# Forgetting deleted minted ids

## The problem

The first design never removed a tombstone or a pointer, and left that open. At full scale about
20,000 escrows are minted and deleted each second: 1.7 billion records a day, each on three replicas
in three clusters.

A tombstone does three jobs. It outranks a late move, outranks a late copy at a standby, and turns
away a late repeat of the mint. Each needs another guard before it can go.

## Options

| Option | Why not |
|---|---|
| Keep tombstones for a fixed time | A paused host can deliver a message after any time. Safety would rest on a clock, and the failure duplicates items |
| Keep them until the minting session dies | Sessions live for weeks, and it does nothing about moves or copies |
| Put a nonce in the id, so that a late mint makes another object | The first home would key the record by part of the id and the other seats by all of it |
| Keep the exact set of forgotten request numbers | Grows with the session's age |
| **Remove each danger at its source** | Chosen |

## The rule

**Moves are pulled.** At first the design had the old holder resend the state until acknowledged, and the
receiver install whatever outranks its record. With no record, any late resend would win. Now state
travels only as the answer to the receiver's own call, and the receiver keeps a tombstone while it
has such a call open. The old holder only sends a reminder to collect.

**Seats forget in the order that the object visited them.** The first version told them all at once.
But a seat whose "received" notice was lost still carries the state, and would hand it to the next
seat again after that one had forgotten.

**Standbys forget in two steps,** since one that missed the tombstone would give an heir the live
object. Copies carry a stamp, and a standby keeps the stamp of the last purge from each of the
holder's shards. That refuses an innocent copy that a purge overtook; the client's repeat mends it.

**The mint** is guarded by one number for each shard and live session. The price is that request
numbers of mints must rise.

## A case found while writing it

After a purge, a missing record is the truth. An heir that has not yet heard that an older list is
finished would read on, and find the object alive there. So a purge leaves a mark that the earlier
lists are finished, answers carry the mark, and so does the gossiped fact that a list is drained.

`MoveTest` mints, moves and deletes escrows and then finds no record in any cluster.

## The mark was once false

A purge checked that no list was unfinished, committed the mint's guard, and only then read which list was current.
If a configuration came during that commit, the mark declared a list finished whose records had not been copied on. Were the holder then retired
while dark, its heir skipped that list and **lost every `survive: cluster` object of the shard that was only there**.
0.2.0 has the fault. One seed in 23,000 met it (905671, at commit 0552024), and showed it only as an object "on its way between clusters".
The check is now made by the purge itself, in the turn that picks the list, since a restore purges after a commit too. `MintTest` holds the commit up to force the race.
