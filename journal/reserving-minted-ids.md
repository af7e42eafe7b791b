# Reserving minted ids

Minting a `survive: cluster` escrow took a median of 42 ms and a p99 of 134: a round trip to the nearest
standby. The trip cannot simply be left out. If the cluster is retired while dark, its heir would answer
`NOT_FOUND` for an object that was granted, and the trade recipe takes that answer as certain.

| Option | Why not |
|---|---|
| The client mints ahead, and hands the objects out later | The host cannot tell which were handed out, so each crash of a game server leaks its whole stock for ever |
| Standbys learn of a range of numbers at once | An heir would bring back every deleted and forgotten id in the range, unless standbys kept the exact set, which [grows with the session's age](forgetting-minted-ids.md) |
| **Each id is reserved by a record of its own** | Chosen. It is the old mint, split in two, and costs one more commit at home |

The holder keeps a reservation as a tombstone, so look-ups, exports and moves already treat it as absent. The
standbys are sent it as an empty object, so an heir that must read them needs no new rule either. The mint
turns the tombstone into that object at home alone, as a grant does. A reservation whose session has ended first
becomes a plain tombstone everywhere, and only then is forgotten: forgetting it directly could be cut short
after the standbys had dropped it, and leave the holder able to mint with no copy.

The price: when a cluster is retired while dark, its unused reservations stay as empty objects that nobody knows of.

The client replaces each number that it uses, and adds three when it finds none. So the stock follows the
session's rate with no setting, and dark standbys get at most three requests for a mint.

| Minting an escrow, median / p99, ms | Before | After | A local activation |
|---|---|---|---|
| Nine real hosts in three regions 95 to 235 ms apart, 300 activations a second, one run on a busy machine | 111 / 198 | 3.4 / 17 | 2.9 / 8.5 |
| [14 simulated regions](../experiments/announcing), three seeds | | 1.8 / 2.0 | p99 1.9 |

A session's first mint in a class still waits. So does a mint with a first state, since the state itself must reach a standby.
