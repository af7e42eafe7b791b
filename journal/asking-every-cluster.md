# Asking every cluster, against homes and a directory

Orleans asked every other cluster before each activation. That needs no directory and no pointers to
follow, so it deserved a fair trial. [experiments/ask-all](../experiments/ask-all) does it on the product's
transport and shards. It batches questions for each peer, answers from the primary's own copy, and sends
the object with the answer. It refuses where Orleans would be "doubtful".

Fourteen regions of three hosts, the standard workload at 2,000 activations a second, one run each on the
same quiet machine. Median / p99, in ms:

| | Homes and a directory | Asking every cluster |
|---|---|---|
| Local | **8 / 26** | 285 / 356 |
| Roaming | **180** / 428 | 287 / **416** |
| A new name | **211 / 344** | 287 / 360 |
| All free objects | **9 / 235** | 277 / 356 |
| Server cores | 18.6 | 22.0 |

Homes win: the usual activation is thirty times faster, and a dark cluster stops only what lives there.

They win by less at p99 than the half that was expected. Over 3% of activations roam or create a name, so
the p99 of all of them is itself a wide-area wait. And at its tail a roaming claim is no faster than asking
everyone, since it may go to the directory and then to a far home. [Scouts](finding-a-roamer.md) later
removed that first trip.

A first trial at 3,000 a second gave 224 against 586 ms, which would have met the goal. But there asking
everyone had run the machine out of cores, so the figure was the machine's, and the rate was lowered.
