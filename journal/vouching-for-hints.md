# A dark cluster's retirement scans nothing

**Problem.** At a shard's first stranded claim, [`Travellers`](listing-travellers.md) had every cluster list that whole shard. The lists ran unpaced, and read the device on the serving thread. A model traced 76f23d58 on six clusters of one host, at 2,000 activations a second. Each figure is one run, of local activations in the clusters that stay:

| Objects in each cluster | Steady p99, ms | Worst 5 s, ms |
|---|---|---|
| 300,000, cached: without listing or surveys; with them | 6 | 7; 12, and 58 at the heir |
| 250,000, page cache dropped | 10 to 34 | 1,349 |
| With [the listing paced](../experiments/directory-costs/paced-travellers.patch) | 9 | 320 |
| With no listing | 8; 7 | 33; 248 |
| With no listing and no shipping | 7 | 41 |

So pacing was not enough. There are two changes.

## Scans await their read-ahead

A scan read 256 records ahead on other threads, but did not wait for them. Whenever it was quicker than the disk, it read on the serving thread. Handover, tidying, listings, backups, feeds and the counts of objects now await `Keys.fetch`. A restore's clearing does not, as the group is closed then.

Read-ahead also shared one queue with the reads that clients wait for. Each scan left half of the threads free, but many scans together did not. It has eight of its own now.

## Receivers vouch for their hints

An arrival owes the directory its hint until a majority of the keepers has stored it. After a dark retirement, each cluster pays what a shard still owes and says so. A majority read of the directory then shows whether the object left in time.

| How a new primary knows what is owed | Outcome |
|---|---|
| The sender keeps the state until the hint is stored | The sender is the cluster that went dark |
| The head says `hintUnsent`, as the model proposed | Old arrivals need a pass of their own, and a mark that it is done, which an heir's shard outlives. A head that is made anew silently owes nothing |
| **The head says `hinted`** | Kept. Old records, restores and whatever forgets the field all owe a hint, so a mistake costs a message and not a wrong answer. The owed work's scan is the migration |

| How a claim knows that the hints are whole | Outcome |
|---|---|
| Each cluster announces it by gossip, as the model proposed | It needs a tally of all shards, so one shard with a new primary holds up the cluster |
| **The claim's host asks each cluster, once for its shard** | Kept. It costs about one survey, and the first claims wait for it in place of surveying |

| What could make `STRANDED` untrue | Guard |
|---|---|
| A search that began before the retirement brings the object later | The answer lists such names, and they are surveyed |
| A new primary does not know what is owed | It refuses until its first scan has ended |
| The object went on before its hint was stored | The pointer takes the debt over |
| A keeper that has been replaced as primary answers with an old hint | This read is confirmed, though the name is decided |
| A keeper had only the hint, and leaves | Such entries are shipped too. 0.4.1 does not, so nothing is marked until the group runs 0.5 |
| A pointer that a rebuild inferred is hinted above the object's own seat | It owes none. Found by reading, as was the next |
| An older copy is kept, and the last hint leads to the seat that lost the object | Keeping it clears the word |
| The directory has lost entries, or another handover brings records | No proof: surveys, as before. So too for minted ids |

**Cost.** One more commit of a head for each move of a name. A stranded claim asks five keepers, where the lists needed no request and a survey needs thirteen. A move between two seats of one cluster, as after a retirement, now sends its hint too, 30 s later. Once after the upgrade, every named record that has moved is hinted again.

While 0.4.1 is in the group its requests for lists are refused, and all hosts survey. More claims then end `UNAVAILABLE` in place of `STRANDED`.

The first version put the debt off at each change of the record. The quick path tells no listener, so `QuickPathTest` saw the two paths differ.

## Measured

**The gain is not measured.** `experiments/directory-costs/trials.py dark` ran once with both changes: 100,000 objects in each cluster that stays, the page cache dropped, on six cores of a busy machine. The steady p99 was 30 ms, and the worst 5 s after the retirement 52 ms. All clusters' claims together, the dark one's included, ended `STRANDED` 198 times and were otherwise refused 1,237 times. There is no run of the code before, nor of either change by itself, and the model's figures above are of another load and disk.

In the simulator, 600 stranded claims cause no survey and no listing.

**Tests.** `DeadEndTest`, with four planted bugs, and `StoreScanTest`. The two guards that were found by reading have no test.
