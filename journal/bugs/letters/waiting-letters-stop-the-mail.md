# Letters that waited for one full inbox stopped all others

**Found by** a model tester, on real hosts of 0.4.0.

**How it showed.** 7,500 players wrote to a full bank, on hosts with heaps of 128 MiB. No letter between other players then arrived. Once the bank was emptied, 1,209 of its own stayed away too.

**Cause.** The `Courier` has room for only so many records. A waiting letter kept its place for a day, and what did not fit was left to the hourly sweep, which met the same bound.

**Fix.** Work that makes no progress gives up its place once half of the room is taken. A shard in which work was dropped is searched again 8 s after its last search, until one drops nothing.
A search waits for room at each record, so it reaches them all, and it leaves a quarter free for new work.

`TicketSearch` was to be merged into the `Housekeeper`. It stays, because that sweeps one shard at a time, and a search that waits for room would hold up the rest.

**Cost.** While more letters wait than half of the room holds, the heads of their shards are read again and again as background work, and each such letter is tried twice in each search.

**Test.** `LongWaitsTest.moreWaitingLettersThanHostsHaveRoomForStopNoOthersAndAllArrive`.
