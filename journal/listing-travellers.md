# Saying STRANDED cheaply

In 0.5.0 [vouched hints](vouching-for-hints.md) replaced these lists, which made every cluster scan its records.

`STRANDED` is said only when true, which took a survey of every cluster for each name. Surveys are rationed, so that a dark
cluster does not load the rest. On [240 hosts](trouble-on-real-machines.md#240-hosts), 174,000 claims of a dark retired cluster's objects ended as
`UNAVAILABLE`, and 26,000 as `STRANDED`. Clients also ration their repeats, so most of these claims never came back for their survey's result.

| Option | Outcome |
|---|---|
| A larger ration | Each claim then costs every other cluster two hops and a round to its backups |
| Batch the names for each cluster | By reckoning, little: a host's names of 100 ms go to as many different hosts over there |
| Remember each survey for longer | It helps only the second claim of a name |
| Make the directory's hints reliable | A durable mark for each move, and minted ids and older data have none |
| Survey a shard's names all at once | Chosen (`move.Travellers`) |

A host holds about 30,000 objects, so going through all of them once costs less than a few thousand surveys. At a shard's first
stranded claim, each cluster lists that range of hashes, leaving out the objects that never moved. A name
that nobody has at a later generation is stranded for as long as the configuration stands, since it can leave only through the heir.

In the simulator: eight clusters of three hosts with two shards a class, and 30,000 objects in each of two. One of those goes dark and is retired, and its
objects are claimed at the heir, 1,000 a second, each once. One run of each.

| | `STRANDED` | `UNAVAILABLE` | Requests to other clusters, besides the directory's |
|---|---|---|---|
| A survey for each name | 1,164 | 28,836 | 65,340 |
| With the lists | 28,789 | 1,211 | 9,116, of which 128 are pages |

What is left is from the seconds that the lists take to read. It was not run on real hosts at that size.

## What could make a list untrue

| Danger | Guard |
|---|---|
| A move that left the dark cluster in time is installed after the listing | A host also lists the names for which it has a search open from an earlier configuration |
| Another cluster's handover brings a record later | No lists while two clusters have records to hand over |
| The dark cluster returns for a moment, and hands over a name that had moved between two of its seats | Only its heir uses lists then, and it looks at its inherited seats first |
