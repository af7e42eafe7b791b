# Packing the directory into pages

**Problem.** A name had 15 records in the directory, three in each of five keepers, beside its three real ones. A model measured 76f23d58 on eighteen idle hosts with 400,000 names:

| In a retirement | An object of 3,100 B | A directory entry |
|---|---|---|
| CPU on serving threads, µs | 51; 63 | 13; 14 |
| Bytes between clusters | 3,155 | 30 |
| Bytes written | 21,000 | 650 |

So entries were 4% of the bytes of the dense run's retirement, and by estimate half of its CPU. An entry cost 10 µs even when its receiver had it already, so larger commits could not help: the work for each name had to go.

**Design.** Votes, promises, hints and marks of erasure are still written as **rows**. A decided row is later folded into a **page** of at most 4,000 bytes, with its hint and mark. A keeper's entry is what the row and the page say together. Decisions never differ, so it does no harm if both have a name. Paxos, the five keepers and the 16 slots are as they were.

## Options

Only the kept ones were built. The model's [prototype](../experiments/directory-costs/NamePages.java) took 9.3 B for `use-player-N` and 38 B for a UUID, and 4 to 6 µs for a look-up.

| Finding a name's page | Outcome |
|---|---|
| A trie of hash bits, probed from the root | A page that is given up leaves a hole. The next name there would make a page at the root, which hides all the others. It needs a marker at each fork, and so a read for each level |
| Ranges of hashes under one index, as the model proposed | Anyone can make names with one CRC-32, and their page could never split. Neighbours also share less of their names |
| **Ranges of names under one index** | Kept. The index is itself packed names. A split keeps the left page's key, so no page is ever removed |

| Shipping | Outcome |
|---|---|
| Pages as they are stored | A new message, and the receiver's shards need not be the sender's, so it must often unpack them anyway |
| The scan shows each packed name as a row | No change to the shipper, but each name is then paced and batched as a record |
| **A page's names in an ordinary parcel, which the receiver merges into its pages** | Kept. No message changes, and the bytes between clusters are as before |

| When to fold | Outcome |
|---|---|
| As each name is decided | It rewrites 3 KB for each name |
| At four rows to a page | By reckoning, that doubles what a hint writes |
| **At sixteen rows to a page, when a shard comes to a primary, and hourly** | Kept. The second is also the migration |

A page is a record's body, since the log keeps a second copy of every head. It has the rows' kind of key, with an id that no name can have. So tidying, closing a list and a backup's hold on entries needed no change.

## What could lose a name

| Danger | Guard |
|---|---|
| A batch commits only in part | New pages, then the index, then the pages that shrank, then the rows' removal |
| A scan meets neither the row nor the page, as the name is folded or its page split meanwhile | `EntryScan` takes the rows first, and then walks the pages in order. Names move only that way |
| A row is undecided when scanned, and folded before it is shipped alone | It is read again with its page |
| A page splits while a read waits for the disk | The wait only warms the cache. The index and the page are then read in one step |
| A damaged page is taken for an empty one | It refuses its range. Giving it up counts as the loss of the keeper's whole shard, as for a row |
| 0.4.1 takes a packed name for a new one | No page is written until the whole group runs 0.5 |
| A full heap refuses the page that would relieve it | A batch that removes more records than it adds is let through |

**`Carrier` went.** It passed on the lists that release 0.2 began, and would have had to learn pages. The shipper now tells a majority of the new list. The first try settled their votes as it does the others', and four of `ChurnTest`'s twelve seeds never ended: such a row knows nothing of the new list's promises, so every ballot was too low. A look first finds them.

## Measured

`experiments/directory-costs/trials.py keep`, in an earlier form with three changes: six clusters of one host and one replica, 300,000 imported names, 16 shards. All hosts shared three cores of a busy machine. It is one run of each, of the commit before pages and the one with them, and all figures are the whole group's for one name.

| | Rows | Pages |
|---|---|---|
| Heap that is kept, B | 386 | 175 |
| Live bytes on disk | 540 | 284 |
| Serving threads' CPU, µs: a retirement | 4.0 | 2.3 |
| That cluster is added again | 9.3 | 7.2 |
| It is retired again | 4.1 | 5.4 |

Both sizes include the object's own record and the hosts' fixed share.

Pages have since come to [travel packed](cheaper-moves.md#names). Until then, **the gain in CPU was not shown.** The estimate was 0.3 to 0.8 µs a name. Each change took only a second or two of CPU here, much of it probably in code that was not yet compiled, and one replica makes a row a third as dear as in the model's run. But a packed name is also still parsed, hashed and rebuilt at both ends. It needs a profile, and alternating runs with millions of names on a quiet machine.

Records were counted only in the simulator. 600 names of 38 bytes in one slot take at most 15 records in a keeper's replica, so a name among five keepers of three replicas takes under 0.4, and a named object under 3.4. Rows that await folding add up to 16 for each page. A small directory gains less, as each slot of each shard has a page.

## Tested

`PackingTest` and `PackedDirectoryTest`, with five planted bugs. The power cuts missed the one that shrinks a page too early, until the names were long enough for each fold to split.

Seeds have too few names to split a page. So they also ran on a build with pages of 16 bytes, folded every 2 s: 1..100, the 31 of 2000..2500 with a disaster, the 81 of 3000..3200 with a slow handover, and 18 of `ChurnTest`. None failed.

A tester, a model, then took 7,400 names on real hosts through an upgrade from 0.4.1, power cuts while folding, an add and a retirement, a restore after erasures, and pages that were damaged in two keepers of three. It found nothing.
