# Seeds that put back, gather and give up

**The problem.** Model testers found three ways to two owners on real hosts of 0.5.0, and one to an older state, after 2,013 seeds had passed. No seed had ever said `--gather` or `--put-back`.
`disaster` strikes once, with a controller as old as its shards, and bars every other loss.

## The design

`recoveries` is a run of its own, on four or five clusters of three hosts. Widening `disaster` was not tried: its judge explains each loss by the configuration's record of rebuilds, which is the reasoning that was wrong.

| Part | Does |
|---|---|
| `Mishaps` | Draws one to three losses and up to two outages, each of a few steps, and interleaves them. Words come late, and often while another cluster is cut off |
| `Region` | Strikes one cluster, and knows the truth about it |
| `Runbook` | Gives the next command of the manual. Its words are true, and it says `--keep-older` only when asked |
| `Travellers` | Moves some hundred objects, each seldom. One order of faults so meets many orders of moves |
| `LossLedger` | Excuses an older state or `LOST` only if a fault destroyed a copy of the latest state, and an operator then agreed. It knows the copies from stamps in the bytes that disks synced |

A seed costs about 2.5 s of one core, for 270 simulated seconds.

## What the seeds find

With `--only recoveries`, on the core of 6a788332. Failures were assigned to bugs by reading their stories.

| Bug | Of seeds 1 to 189 | An earlier draft of the draws, of 600; its seeds no longer replay |
|---|---|---|
| `gather-forgets-stranded` | 38 and 159, with two owners | 4 with two owners |
| `put-back-forgets-stranded` | 14 and 51, with older states | 3 with two owners |
| `gather-forgets-given-up` | 47 | 3 |
| `later-seat-is-not-awaited` | **None** | **None** |
| All failures | 5 | 24 |

The last bug was also sought on that core with `known_version` ignored, so that the others could not hide it: in 404 seeds, in 1,650 of earlier drafts, and in 60 with its steps in a fixed order. None found it.
In three of those runs, no object had made both moves at the right times. Moves now favour objects that were just granted, which did not suffice. The model and `StrandedBesideARebuildTest` cover it.

On the fix, 309 seeds passed, and 700 of a slightly earlier draft. With `every-ended-seat-is-excused` planted, which makes every mark wrong, 9 of 97 seeds gave an older state and none two owners: the second line held.

## Wrong guesses

| Guess | What the seeds showed |
|---|---|
| Steps in a random order, with changes between them, are enough | 2 of 400 seeds had two owners on 0.5.0, and none by a put-back. For 21 s after a retirement every change is refused, so the "other change" seldom happened. With operators who wait, and outages drawn inside a loss, it was 12 of 400 |
| A kept copy always begins an era | Not when a gathered copy goes on after another cluster's put-back. The checker now allows that, and a tenancy that is undone in part, only in runs with a put-back |
| Only a cluster that synced a state can lose it | An heir that has only asked can too, as the promises say |
| A deletion is lost only with its own cluster | A minted id's is lost with its first home |
| Witnesses catch a put-back of a retired cluster | Not if it went dark within 3 s of the snapshot: two owners, as "What no host can know" says. Under `witnesses`, seeds put back only clusters that have been heard |
| Runbooks end while any retired cluster is dark | Not if half of the joined clusters were rebuilt. They wait for it, or for `--ignore-silent` |

The first sweep also found a new bug, in 3 of 400 seeds: a gathered tombstone said `NOT_FOUND` of an object that had been made elsewhere, and lost there.

## The model

`sim/src/test/java/io/tenure/sim/model` is a model's first draft, rewritten with types in place of packed integers. Both gave the same number of states and the same verdict in nine searches, of 22,538 to 3,506,628 states.
The draft's random walks and its shrinking of stories were left out. `RecoveryModelTest` takes 10 s.
It has the two lines of defence as they were designed, and not the core's later refusal of unconfirmed records.

A model's measurements of 6a788332, with the draft. The digits are clusters, moves, changes, losses, snapshots and breaks.

| Rule | Bounds, exhausted | Result |
|---|---|---|
| 0.5.0 | rack 422101, 421200; cluster 422101 | Older states, and two objects |
| No `known_version` | rack 421200 | Two objects |
| Both lines | rack 422111, 421201, 312200; cluster 321201, 422101 | Clean, in 103 million states |
| The second line alone | rack 422101, 312200 | Older states, never two objects |

## A stricter judge

A second reader, a model, found three things that `LossLedger` let pass and the manual forbids. `LossLedgerTest` has each.

| It excused | It now demands |
|---|---|
| Any older state, once a copy of the latest was destroyed | That no write is undone which was the object in a snapshot that was put back, or which rests at an intact standby |
| A protected write, once any two clusters were struck | That two of the clusters on its seat's lists were, before the answer |
| `LOST` for an unused or deleted name, in any run with a loss | An operator's write-off before the answer, and for a deleted one a fault since the deletion |

Seeds 1 to 110 pass under it, so it has shown no bug of the product. It is still lenient where it cannot know what a disk holds: after a claim from elsewhere, it takes the state for gone.

**A wrong guess.** Seed 111 failed under the first version, which took a snapshot's state for left whatever came later. But that copy had rightly given way to a later state, which a second put-back then destroyed. So a snapshot counts only if no loss came after the word to keep it.

## Objects that flee

To find `later-seat-is-not-awaited`, nine objects now go to a cluster before its snapshot, and leave each victim for the next just before it is struck, or else for the newest cluster. **That has not found it either:** 170 seeds passed with the bug planted in the fixed core, but for seed 111's false alarm. They were not run on 6a788332.
In 70 of them, 6 did without a silent later seat, and in only one was an object known to that seat alone. The stories show why: the spare is often added before the first loss, and a victim or refuge is often dark by then. Keeping the spare for the wait after a put-back is the next thing to try.
