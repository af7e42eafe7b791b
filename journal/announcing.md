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

## On real hosts

42 hosts in 14 regions on one quiet 32-core machine, 2,000 activations a second for 30 s, at commit e4fdb43f. One run of each section of `bench/run`; ms.
The bytes are all that the connections between clusters carried, gossip included.

| Section | p99 of all free | Local p99 | Ratio | Roamed | Wide-area bytes for each activation |
|---|---|---|---|---|---|
| `regions`: nothing announced | 190 | 16.8 | 11 | 2.9% | 1,047 |
| `regions-announced`: nine in ten | 21.0 | 17.0 | 1.23 | 0.31% | 983 |
| `regions-misannounced`: a fifth of them wrong | 39.7 | 13.3 | 3.0 | 0.90% | 1,016 |
| `ask-all` | 352 | 352 | | 2.7% | 2,814 |

With nothing announced that is 0.54 of asking every cluster, as in 0.2.0. Minting an escrow took a median of 3.8 and a p99 of 15 there, where
a local activation took 3.4 and 17.

In `change-announced` (`--quick`; five clusters, 3,000 a second) the steady p99 of all free objects was 10.6 ms. Its worst 5 s were 1.07 times that in an add,
and **2.1 times in a live retirement**, where the goal is 1.2. The wide area seems not to be the cause. In a second run, on eight busy cores, the
local p99 rose as much, and the p99 of all stayed within 1.1 times it through the retirement. In the simulator, where computing is free, neither rises.

Two things were left as they are, since neither shows in the p99:

- A prefetch whose search fails is dropped. In the simulator's run, with its add and retirement, that befell 2 of 4,411.
- A prefetched new name of a `survive: cluster` class still waits for a standby when it is created. Telling the standbys ahead would make it
  exist, empty, if its cluster were retired while dark, and a prefetch must create nothing. New names are 0.4% of activations.

## Trades and logins

Eighteen real hosts in six regions, both classes `survive: cluster`, by `bench/run --only recipes`. Medians of nine, in ms, for use and deu;
uks and jpn; kor and usc. Release 0.2.0 ran on a busy machine, and e4fdb43f on a quiet one. [Trades](../examples/README.md#round-trips) counts the trips.

| | Release 0.2.0 | Now | Its trips | Over them |
|---|---|---|---|---|
| A trade | 870; 1,113; 1,063 | 620; 856; 807 | 490; 740; 696 | 1.27; 1.16; 1.16 |
| With the escrow expected | | 473; 612; 608 | 362; 494; 507 | 1.31; 1.24; 1.20 |
| A login | 181; 330; 256 | 139; 261; 203 | 128; 246; 189 | 1.06 to 1.09 |
| Expected | | 4.0; 3.4; 3.5 | 0 | |
| While online elsewhere | 262; 377; 308 | 192; 290; 245 | 161; 263; 219 | 1.10 to 1.19 |

A trade takes 101 to 130 ms beyond its trips, however far apart its regions are, so the nearest pair misses the goal of 1.2 most. That is
what its commits cost. Eleven changes each commit at home and then at a standby, and with the grants and moves that makes about 28 commits in a row, where an
expected login shows one to take 3.4 to 4 ms. Committing at home and at the standby at once would save 11 of them. It was not built: an heir relies on
the holder's having every change that a standby has.

**What failed:** writing the offer's terms and the seller's pledge at the same time, or minting the escrow with its
terms, saves a trip. `TradesTest` then found an escrow with terms and no pledge, after the seller's server died.
Minted ids can be guessed, so a buyer could have collected an item that was never set aside. The terms follow the pledge.
