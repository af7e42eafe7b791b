# A host's room was judged for each shard and class alone

**Fixed.** Three faults of one kind, each seen on real hosts. A fourth, an order that outlived its host, is at the end.

| How it showed | Cause | Fix |
|---|---|---|
| Under `shards <= 140`, one host of seven stopped after `safe-to-stop` said yes, and 7 of 128 shards refused saves for a minute. The six needed 128 each | The placer fills the scarce racks' hosts with shards that could be elsewhere. Balancing would have made room, but waited for the lost host. `safe-to-stop` gave each table the same free room | `Reshuffle` finds a chain of moves that ends at a host with room. The planner, `safe-to-stop`, `drain` and `place` share it. Tables are counted together, the capped ones last |
| With several small classes, added hosts stayed 11% short | A difference of one replica is never worth a move, and every class left it on the same hosts | A move that leaves its class as even is made if it evens the hosts' totals |
| Under `prefer freedisk`, an idle cluster made 564 moves in 70 s | 32 replicas arrive at once, which is more than the gap between arriving and leaving. Only a strict bound made a host ask for one at a time | A preferred bound does too |

**Options for the cap.** Running the balancer at once was the smallest change. But it evens loads to within a replica and no further, so it misses layouts that leave no room to spare,
such as four shards on racks of 2, 2, 1 and 1 under `shards <= 2`. With one rule of spread this is a flow problem, and a breadth-first search for an augmenting path also makes the fewest copies.
With tangled rules it may miss a layout, and it never moves another class's replicas.

**What failed first.** The class's substitutes filled two hosts to 140, and the directory's, which no cap binds, then took them to 145. Every replica there offended, and a second later saves were still refused.

**A new host with a removed one's name stayed drained.** The order named `host=h6`, and nothing ended it. The leader now ends a drain that covers no host on the roster.

**Tests.** `SharedRoomTest`, `PlacerTest.aCapThatLeavesNoRoom…` and `DrainTest.aNewHostWithARemovedOnesName…`. Each fault's test failed before its fix, that of the small disk on one seed of three.
