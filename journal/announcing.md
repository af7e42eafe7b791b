# Announcing an activation

The p99 of all activations was about 190 ms, against a local one of a few ms. One activation in twelve needed
another cluster, and [geography alone](finding-a-roamer.md#half-is-out-of-reach) explains that wait. It can
only fall if the trip is made before the player waits. [Reservations](reserving-minted-ids.md) do that for
mints, which were 5% of all. For the 3.4% that roam or are new, the game must say who is coming.

## The design

| Question | Chosen | Not chosen |
|---|---|---|
| How does it find the object? | The ordinary search, as a claim with no session. Handover, pointers and abandoned seats then need nothing new | A protocol of its own; or activating and releasing, which disturbs owners and turns real claims away |
| How does it follow a release? | It stands last in the holder's line, and tells the owner nothing | Asking again from afar, which sends a request every second and is late by half of one |
| Two clusters want it | One prefetch waits for each object, the latest. An object stays 10 s where it was last announced, unless it is granted | Staying the whole minute: a wrong announcement would then block the right one |
| A new name | The directory decides its home, and the primary remembers that in memory | A tombstone at that home. It costs a commit, outlives a wrong announcement, and import would take the name for used |
| Scouts | None. There is time for the directory, and a scout would ignore the 10 s | |

A prefetch also waits while a search at the holder is open. Without that it could take an object between its
arrival and the grant that it arrived for.

## In the simulator

[The real core on 14 regions](../experiments/announcing), 2,000 activations a second, announced 2 s ahead.
Three seeds; ms of simulated time, in which computing is free. The local p99 was 1.9 in all of them.

| Announced | p99 of all free | Over 10 ms | Worst 5 s: steady | Of an add | Of a live retirement | Wide-area bytes for each activation |
|---|---|---|---|---|---|---|
| Nothing | 185 to 187 | 3.0 to 3.2% | 186 to 203 | 186 to 195 | 195 to 200 | 439 to 447 |
| Nine in ten | 2.0 | 0.32 to 0.36% | 2.0 | 2.0 | 2.0 | 421 to 426 |
| The same, a fifth of them wrong | 2.0 | 0.90 to 0.94% | 35 to 37 | 2.0 to 36 | 2.0 to 2.5 | 424 to 427 |

- **The p99 is a cliff.** It is local while fewer than 1% of activations need another cluster. A wrong
  announcement leaves its player unannounced, so with a fifth wrong the workload stands at the edge, and some
  windows fall over it, to the nearest neighbour's round trip.
- **Announcing saves bytes**, which was not expected. A prefetch sends no scouts, and a scout often brings
  the state a second time. Nearly all of the bytes are escrows' copies to their standbys.
- Reservations alone move the p99 little. Mints were most of the remote activations, but the nearest.

## Trades and logins

Eighteen real hosts in six regions on one busy machine, both classes `survive: cluster`, by
`RecipeBench`. Medians of nine, in ms, for use and deu; uks and jpn; kor and usc. [Trades](../docs/trades.md#round-trips) counts the trips.

| | Release 0.2.0 | Now | Its trips | Over them |
|---|---|---|---|---|
| A trade | 870; 1,113; 1,063 | 669; 904; 842 | 490; 740; 696 | 1.21 to 1.37 |
| With the escrow expected | | 498; 643; 649 | 362; 494; 507 | 1.28 to 1.38 |
| A login | 181; 330; 256 | 144; 268; 206 | 128; 246; 189 | 1.09 to 1.13 |
| Expected | | 4.2; 4.2; 3.7 | 0 | |
| While online elsewhere | 262; 377; 308 | 205; 294; 253 | 161; 263; 219 | 1.12 to 1.27 |

A trade makes eleven changes that each commit at home and then at a standby, and each took about 12 ms beyond its trip.

**What failed:** writing the offer's terms and the seller's pledge at the same time, or minting the escrow with its
terms, saves a trip. `TradesTest` then found an escrow with terms and no pledge, after the seller's server died.
Minted ids can be guessed, so a buyer could have collected an item that was never set aside. The terms follow the pledge.
