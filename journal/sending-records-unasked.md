# Sending records unasked

## The problem

A retirement was both slow and felt. Each record took an invitation, a recall and three commits, and
[the pace](pacing-handover.md) rested so long that a few records took up to a minute. A player who then came to the heir
cost eight commits in six clusters, and waited for two of them in a row.

## Handing over

[Parcels](parcels.md) have since replaced the single records and the import that this page measures.

| Option | Why, or why not |
|---|---|
| Ship a shard's frames in parcels, off the core's thread, under one mark for the range | Not built. It repeats the rules of handover in a second form, needs a new way into the store, and a new format that a rolling upgrade must wait for. The mark also makes a whole range distrusted if the heir is abandoned, not only what it read |
| **The holder puts the heir's recall to itself, and sends the answer with the invitation** | Chosen. One round trip for two, and the heir holds no key's lock across it. The rules stand once, and an old host overlooks the answer and recalls |

A record that was sent counts as read. So the first ones are only invitations, and after any failure the holder goes back to
inviting. Without that, an heir that never answered would take every record with it when abandoned.

Records still pass through the core's thread, one commit each at either end. CPU for each record was not measured again.

The slow start and all rests are gone: the host's scheduler gives the slices, and a window bounds what is in flight. The
window first counted steps, which let eight states of 1 MiB go at once from each host; it now counts bytes too.

## How much a step is charged

The weight was [later replaced](unfelt-changes.md).

`bench/run --quick --only large-retirement`: 18 hosts on one 32-core virtual machine with one disk, 300,000 objects, 3,000
activations a second. The heir takes 54,000 records. One run each, so small differences mean nothing. The ratios are the worst 5 s of local p99 over steady.

| Build | Weight | Every list finished, s | Steady p99, ms | The heir | The others |
|---|---|---|---|---|---|
| `e645d46` | | 28.4 | 28 at the heir, 14 elsewhere | 2.4 | 2.4 |
| With directory places too | 1 | 6.5 | 17, 16 | 5.9 | 1.5 |
| | 4 | 8.3 | 8, 9 | 4.1 | 1.5 |
| | 12 | 19.0 | 8, 8 | 5.0 | 1.5 |

At weight 1 the heir's p99 stayed at 43 to 112 ms for six seconds. At 4 that plateau is gone, and 12 gains nothing more. What is
left does not depend on the pace: the second of the change itself had a p99 of 41 to 55 ms in all three. Weighting only the
receiver was no better, and once far worse: two runs finished in 6.4 and 13.1 s, with the heir at 4.9 and 15.1 times steady and the others at 2.0 and
1.7. So both ends are weighted, by 4.

**The heir is far from 1.2 times steady, and by ratio worse than before.** Its worst 5 s were 33 ms at weight 4 against 68 ms at `e645d46`, but that
run's steady p99 was three times as high. In one run a watchdog sampled the heir's core threads whenever they were late:

- In the second of the change, 15 of 25 samples were inside `accept`, as the retired cluster's game servers connected. Linux was most likely doubling the table of
  descriptors, which took 21 and 35 ms in a test by itself. A host now grows the table at its start. The retirement was not run again.
- Afterwards the threads were late for only 48 ms in all, while the p99 reached 36 ms. So claims wait elsewhere, probably for the disk, which the scheduler does not see.

## On 240 busy hosts

**There handover was far too slow, and that is not mended.** Commit `e020c46` ran with 7.2 million objects and 32,000 activations a second, on machines about 60% busy.
`can`, of six hosts, was added and took two directory places from `bra`. After 40 s `zaf` was retired with `can` as its heir, and after 103 s a dark cluster too.
Of the 11 lists that were then open, two finished, 195 and 218 s after the addition. Which two was not recorded. Nine were open at the end, after 334 s.

| Seconds after the addition | Names that `bra` shipped | Records that `can` inherited, of about 140,000 | Of these, sent unasked |
|---|---|---|---|
| 0 to 40 | 490,000 | | |
| 40 to 95 | 448,000 | 32,500 | 5,700 |
| 95 to 103 | 116,000 | 7,400 | 4,700 |
| 103 to 150 | 965,000 | 21,500 | 9,500 |
| 150 to 270 | 1,298,000 | 24,000 | 3,500 |

The first guess was that a failure makes a pass ship everything again. It does not: a pass repeats only the keys that failed, and only a new primary begins its shard again. Three other things add up.

- **A place is large.** There are 16 slots, so two hold up to 900,000 names. The counter counts attempts, and from 103 s on also the dark cluster's slots, which all who stay must ship.
  Ballots were under 1% of the names in the first 40 s.
- **A busy receiver gives handover 1% of its thread**: a floor of 4%, at weight 4. By the scheduler's own prices that is at most 2,100 names a second for each host, and `bra` sent 2,040 for each of `can`'s.
  Names and records wait in one queue there, and 24 hosts sent names where six sent records. A refusal sends a holder back to inviting. `zaf` shipped only 2,400 names of its own in 55 s, through the window that its records also use.
- **After two minutes the keepers that stay ship too**, taking the leaver for stuck. If the newcomer is what is slow, five senders then share its pace.

The simulator shows the last two. A cluster of three hosts is added to five, with 60,000 names, of which it takes 22,575. Its hosts are held at their floor, and a part of
that is charged away to stand for slower processors. One seed each; the figures are seconds until every list is finished, and names sent to the newcomer.

| Part of the floor left | As it is | One patience for a whole bundle, not for each slice | The others wait an hour |
|---|---|---|---|
| All | 5 s, 22,575 | 5 s, 22,575 | |
| 20% | 20 s, 36,597 | 30 s, 52,534 | |
| 8% | 50 s, 49,570 | 60 s, 55,188 | |
| 3% | 781 s, 617,360 | | 132 s, 54,017 |
| 2% | Unfinished after 900 s, 652,419 | | 209 s, 58,308 |

So the time follows the receiver's share until it passes two minutes, and then grows sixfold. Refusing bundles sooner only made it worse.
Waiting an hour removes the jump and passed 200 seeds, but a leaver that is cut off from the newcomer then holds its list up for that hour, and a test of `PlacesTest` fails. Neither was taken.
The others now step in [when the leaver shows no headway](unfelt-changes.md#keepers-go-by-headway).

Not shown: that `can` was at its floor, since neither its lateness nor its refusals of bundles were counted; how much the two minutes cost on real hosts, where the dark cluster's slots hide it; and how much moved primaries shipped again.
The weighting of senders came later. It leaves the receiver's share as it was, and has not run on these hosts. Nor has a larger floor, which would be paid for in the heir's waits.

## Arriving

| | Before | Now |
|---|---|---|
| After handover | Two syncs in a row, 8 commits, 5 of them hints | One sync, and a receipt afterwards; no message |
| The same for `survive: cluster` | Two round trips to a standby | One |
| Before handover, `survive: cluster`, live or dark | Four round trips | Two |
| Any move of a `survive: cluster` object | Two to standbys | One |

The present figures are `ArrivalTest`'s and `TripsTest`'s; the earlier ones are counted from the code, but for the last. Three things give them.

- The pointer and the grant go into one log, in the old order. Every prefix is a state that a slower move passes through too.
- An inherited record that is being claimed is committed as a pointer straight away.
- The grant does not wait for its own standby. The old seat carries the state until told otherwise, and it is told only once a
  standby has the record. An heir that collects it again never grants at that generation, so no epoch repeats.

Sending the pointer and the grant to their standbys together would save nothing more, and is wrong: the grant might outlive the
cluster without the pointer, and the object would live twice. The state is still written again under its new key.

## The audit that failed on two cores

Seed 9405 of the `handover` part reads 950 objects back, and failed when a claim was refused as `OVERLOADED` after 30 s. The first guess
was the intake, which sheds claims that have waited 250 ms. Marking the refusals showed otherwise: all 34 of one run came
from the estimate of a slow replica's queue. On a starved host a small change takes 150 ms, all of it latency, and one state of 300 KB was priced at that pace, as 20 s.
With that mended, one run on two shared cores had no such refusal, and passed although reading back took 32 s. Before, one of two runs failed.
Another seed, on a machine with four times as much work as cores, was still refused seven claims. So the intake too now sheds for
lateness only behind more than 32 calls. That it was the intake there is inferred, not shown.

## Import and export

The host that takes a line decides its name, so one host bounded an import. The command now spreads its batches over the home's hosts, and
verifies at the home without asking the directory again. `bench/run --only import`, one run, 300,000 objects of 1 KiB, checked, loaded and verified:

| Hosts | Objects a second | Host CPU for each, µs | Export of an empty class, s |
|---|---|---|---|
| 3 | 20,800 | 275 | 1.1 |
| 9 | 25,100 | 646 | 1.1 |

That is far from growing with the hosts. The run lasts 12 s and includes every host's compiling, which is a guess at why each object costs more on nine.
Voting on a batch of names in one entry was not built.

## The weight no longer counts against the floor

Charging a step four times was tuned on a quiet machine, where it only spares the heir. On a busy host it also cut the floor of 4% to 1%. That is
the likely reason why no handover finished [on 240 hosts](trouble-on-real-machines.md), and why the audit's `retirement` part had 18 of 19 lists left after
214 s. The floor is now charged a step's own cost, so a busy host gives handover four times as much. `WorkSchedulerTest` shows the share.
What it does to a busy heir's p99 was not measured, and the 240 hosts were not run again.
