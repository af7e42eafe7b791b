# A directory that hardly moves

An entry's key held the index of its slot's list. So when one keeper of five changed, all five sent every entry to a
majority of the new list, all five committed it again, and all five deleted the old copy. That was most of a
retirement's work. A new name took four wide-area rounds meanwhile: look, prepare, read the earlier list, accept. An
added cluster took no slots, since taking one cost so much.

## Options

| | For | Against |
|---|---|---|
| Five numbered places, each an acceptor that is sealed, shipped and opened | The simplest proof for one replacement | A group of fewer than five must keep several places in one cluster, and so write each name five times even if it is alone; or it needs a second protocol to grow. A place is silent while it is shipped, so one more slow keeper costs the fast ballot |
| Keep the keys, and send the fast ballot while the earlier list is read | A small change | Ships as much as before. And a later ballot cannot tell whether one stray vote in the old list or the fast votes in the new were chosen |
| **One entry for each cluster, and quorums of both lists until the old one is finished** | One protocol for growing, shrinking, replacing and overlapping. The leaver votes to the end | A ballot must reason about several lists |

Only the third was built. The first two fell on paper, for the reasons given. It needs no migration, since a list
that is changed in place keeps its predecessor's key.

## Why it is safe

A list may be forgotten once every majority of the next leads to each value that was chosen. `gossip.Places` has the
rule. If the newcomers have a decision, a later majority either has one of them in it, or consists of keepers who stayed
and is an earlier majority too. If as many come as leave, each newcomer stands for a leaver, so only leavers ship.

Working it through found four traps. Each is now a planted bug.

| Trap | Guard |
|---|---|
| A leaver's bare promise, if dropped, lets a lower ballot win beside a higher one's stray vote | A promise is overtaken by a ballot in both lists |
| Fast votes can look chosen in the old list and in the new at once | The oldest list decides, and an entry refuses a proposer whose oldest list is older than its votes' |
| A keeper that has deleted its entries answers blank to a proposer that missed the list's end | It durably closes the list first |
| A second change is shipped before the first has delivered | Only the oldest unfinished list ships |

`ChurnTest` has rivals race for names in eight clusters that are added and retired several at a time, faster than
slots change hands, with most decisions never learned, restarts, dark clusters and clusters that hear of no list's end.
Of ten planted bugs, its twelve seeds caught four surely. The others are too rare for it, and each has a script in
`PlacesTest`. In 400 seeds no name had two homes.

## Measured

In the simulator: six clusters of one host, 80 ms apart, with 30,000 names. The one that is retired keeps all 16 slots.
Both ways ran in the same build, the old one by having a host claim release 0.2. Disk and CPU include deleting the old
entries. CPU is the simulator's thread for the whole group, in the second of two runs, whose first was up to 40% higher.

| | Calls | Wide-area bytes | Disk bytes | CPU |
|---|---|---|---|---|
| A live keeper is retired, before | 330,000 | 15.7 MB | 100 MB | 2.2 s |
| Now | 30,000 | 1.3 MB | 15 MB | 0.23 s |
| A dark one, before | 240,000 | 11.4 MB | 92 MB | 1.9 s |
| Now | 120,000 | 5.2 MB | 10 MB | 0.71 s |
| A seventh is added, before | 0 | 0 | 0 | 0.03 s |
| Now, taking 11 places | 20,693 | 0.9 MB | 13 MB | 0.17 s |

A new name while a fourth cluster is added to three took 325 ms, and now 83. The retirements took 5.2 to 5.6 s either
way, since a single shard has only four batches under way.

For a dark keeper all four others ship, though three would do, so that the slowest holds nothing up. An added cluster
now costs work that it did not before. That is the price of its sharing the load.

## An empty cluster

Retiring one of three idle clusters of three hosts, with three classes of 1,024 shards, on a quiet machine of 32 cores.
These are the times that `config retire --wait` prints, from three alternating runs; starting the command adds a second.

| 0.2.0, without its ahead-of-time cache | Now |
|---|---|
| 28.5, 28.5 and 28.9 s | 1.7, 1.7 and 1.9 s |

Nearly all of it was [handover's slow start](pacing-handover.md): with places alone it still took 26.6 s, and without the
slow start 3.1 s, in single runs on a busy machine. The rest came from waiting less. Duties begin on the news, not at the
next second's tick; a host reports as its last shard ends; and gossip holds facts back for 250 ms, not 2 s. Each of the 4,096
shards still commits once, to pin the configuration. `bench/run --only empty-retirement` repeats it.

## What was nearly missed

A spare cluster that is not joined does not hold the upgrade back, so it may still run 0.2, and an operator may ask it
for a change. It would append a list with a key of its own, and the slot's entries would be lost. A configuration now
repeats its version in a field that 0.2 copies unchanged, and the clusters do not vote for one in which the two differ.

One seed in 20,000 found a name that nobody could ever decide. Gossip saves a list's end 300 ms late, since a fact that
is lost can be established again. But a fast vote had recorded that end durably, and a power cut then took the fact from
every host that had it. The entry refused every proposer that still counted the old list, and so also the ballot that
shipping needed to finish it again. A keeper's durable closing of a list had the same flaw. Now a keeper that refuses
for either reason spreads the fact that its record proves. Saving the fact before acting on it would only have made this
rarer, as the one host that saved it may not come back.
