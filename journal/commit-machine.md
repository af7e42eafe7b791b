# One commit machine, and flat batches

## The problem

The commit rule lay in five places, and only a simulated cluster could test it. Each entry was built as a message, serialized for each backup,
parsed there, and encoded again for three logs. A vouch wrote a replica's whole metadata, and each commit built a receipt. By a sampled profile
the shard layer took 19 to 23 µs of a cycle, and made 5 to 7 KB of its garbage.

## What was built

| Change | Why |
|---|---|
| `CommitMachine` has the whole rule, over three numbers for each member | It has no port, so its tests are stories and random orders of answers |
| The primary frames an entry once, and a batch is those frames behind small headers | A backup checks them and copies them into its log |
| A link sends protobuf until an answer says `reads_flat` | 0.3.1 is only another codec. A link belongs to one process, so a host that is rolled back starts over. The roster's release was not used: if it were ever too high, every batch would be dropped without a word |
| An answer touches a shard's numbers, and the rest of it only if it was the last that a stage waited for | Of three or four answers to each stage, one now visits the shard |
| The objects that the next 64 steps need are read ahead | The cost is waiting for memory |
| A vouch is a line in the store; a receipt is built when it is sent | Both were built for each save |
| A save is sealed by its vouch's sync | [Below](#the-seal) |
| A grant is answered once it is synced | [Below](#grants-that-overtake) |

## What it gains

`bench/run --quick --only profile` on an EPYC machine of 32 cores, with **three such labs side by side**, so that memory was slow and a whole cycle took
75 to 140 µs. Three runs each. The figures are the samples whose innermost product code is in `core.shard`, summed over the three hosts. The store's own
rebuilding landed between the two builds, so whole cycles say nothing of this change.

| µs a cycle | 1,024 shards | 8 shards | Garbage with 1,024, KB |
|---|---|---|---|
| Before (46ee98fa, which has the machine already) | 18.9; 21.7; 23.4 | 4.0; 4.0; 4.1 | 5.1 to 7.2 |
| Flat batches, without reading ahead | 11.6; 13.5; 15.5 | | |
| And reading ahead (ef91fb9b) | **10.2; 10.4; 11.1** | 4.0; 4.1; 4.4 | 2.7 to 3.7 |

Of the first step, building metadata was 2.7 to 3.3 µs and receipts about 0.7. Parsing and serializing count for the network's layer, and fell from 6.5 to 2.3 µs
there, together with other work on it. With 8 shards nothing was gained in this layer: the frame's copy is now its own, and not the store's or the network's.

**Large states are not shown to be as cheap as they were.** Their primary now copies one about six times, where it did three. Cycles a core-second for the whole product,
in turn with 0.3.1 on a very busy machine: at 256 KiB 171 and 135 against 173 and 153; at 4 MiB 20.3 and 15.1 against 17.6 and 20.0. Framing straight into the log's and the
links' buffers would take those copies back.

## The roofline, and why progress is still kept for each shard

With 8 shards, runs hold many entries and every object is in the cache. So **4 µs is what this code costs, and 6 are first touches** of 1,024 shards' objects.
The aim was 3 in all.

The other design keeps one stream for each set of members, with three numbers for the stream. It was worked through, and not built.

- It spares only the primary's visits between the append and the commit. A backup must still find the replica for each entry, vouch and commit, and the primary for
  each append and commit. By the profile that leaves it 2 µs of the 6 at most.
- A stream moves in order. A shard whose term has yet to open, whose tail is large or damaged, or whose run was put off, would hold up all the others. So would a read
  behind a stuck disk. Each needs progress for the shard, which is a second mechanism beside the first.
- With scattered shards on many hosts, a stream is one shard.

Two more visits were [taken out](../experiments/pulse/README.md): asking each member of a call's shard how slow it is, and the first touches of runs that wait for the [pulse](pulse.md).
The layer's share of a cycle went from 17.9% to 17.0%, in one run each on a busy machine, with other changes between. The misses only moved to the next code that needs those objects, so it was not kept.

## The seal

A primary waits until both mark files cover a change. It asked for that after every sync, so a lone save flushed its disk four times. The vouch is written only after
the entry has synced, so the vouch's mark is the entry's second. The vouch's own seal was never waited for. Dropping it would leave one mark for up to a second, and
a survivor that lost both would be refused as "may be older". So it stays, but rides on any sync of the next 10 ms.

A lone save now takes two flushes on its primary before the answer, and one more if nothing follows it (`CommitTest`). What that gains in CPU was not timed by itself.

## Grants that overtake

Entries commit in order, so a grant waited for the vouch of any save just before it in its shard: up to a second round.

| Option | |
|---|---|
| Commit it out of order | A rebuild cuts the tail at the first unvouched record. Keeping later heads would give one position two meanings in one term's history |
| Hold the save back | It is in the log already |
| **Answer once it is synced, and commit in turn** | Every member has it, so any next primary commits it. The key stays locked until then, so no call sees the old head |

The price: a rebuild may drop such a grant with the save before it. A rebuild could always forget grants, from a survivor that had been left out. So it outwaits every owner, and begins an era.
`OvertakingGrantTest` has both. How much the p99 gains was not measured. With five shards on a host that saves 266 times a second, about a tenth of grants should meet such a save.

## Wrong guesses

- **Visits to a shard would cost about 1 µs a cycle,** as 341 primaries fit in a core's cache. They cost 6: a turn's states push them out.
- **Nothing should be allocated.** G1 charges for each reference stored in an old object, and a pooled slot is old. So queues are made anew, and an entry still
  has a small object and its frame. That choice rests on a profile in which waking the backups took 1.4 µs; pools were not built.
- **A frame for every entry.** A state of 4 MiB would then be in the heap twice while it commits. Above 16 KiB it is framed as it is sent.
- **The confirming round could go,** if a vouched record never counted as short. But a backup that has the vouch cannot tell whether the absent member has, and a rebuild from that one would undo what was shown.
