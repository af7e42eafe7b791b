# Seeds that combine a disaster with an outage

**Problem.** No seed found [the two owners](bugs/recovery/uncopied-arrival-is-lost.md), since `Plan` never let a disaster meet an outage or a slow handover. And two copies of an object were noticed only if clients happened to reach both.

| Option | Outcome |
|---|---|
| Only allow the two troubles beside a disaster | Not enough, from reading: a disaster heals every other fault before it strikes, so the dark cluster would be back before the rebuild |
| `Aftershocks`: one outage and a slow handover that last through the recovery | Kept. The cluster takes objects in for up to 6 s with no standby hearing of it, goes dark for 40 to 200 s, and is retired. It returns while its lists are unfinished |
| Check after every event that no id is held in two seats | Not built. A deposed primary still shows what it had, and a scan for each event would take most of a run |
| Check that once the group is healed, and again after the handover | Kept, as `HELD_IN_ONE_SEAT`. A second copy stays until somebody deletes it |

About one seed in 120 has all three troubles, so `simulate` gained `--with`, which skips the others:

```sh
bin/tenure simulate --seeds 900001..904000 --with disaster,outage,slow_handover
```

## The sweeps

A seed takes about 6 s of one core. No two seats held one id in any of them. A seed replays only on its own commit.

| Range | Commit | Seeds | With an outage through the recovery | With `--keep-older` | Failed |
|---|---|---|---|---|---|
| 900001..904000 | Just before c0fb85ed | 33 | 9 | 0 | 0 |
| 904001..912000 | c0fb85ed | 66 | 48 | 0 | 0 |
| 912001..936000 | 00a759b6 | 193 | 124 | 4 | 1 |
| 936001..956000 | 00a759b6, with the operators of 49efd558 | 158 | 106 | 72 | 2 |
| 956001..986000 | 49efd558 | 206 | 132 | 93 | 2 |
| 986001..1026000 | 49efd558 | 352 | 213 | 158 | 4 |

The first 292 hardly reached `--keep-older`. So half of the operators now never learn that `--unchanged` is true, and an outage may end in an abandonment. It was not tried whether these seeds find the two owners with the fix taken out.

| Seed | Showed | Verdict |
|---|---|---|
| 921690, 939095 | A deleted name was `LOST` | The check was wrong. The tombstone had gone to an heir, or been prefetched, and was kept as an older copy there. Mended |
| 937449 | A grant in a later era counted as a loss | The check was wrong: it had the whole state. Mended |
| 960203 | An object waited out its retired holder's standing | [A bug of the fix](bugs/recovery/uncopied-arrival-is-lost.md). Mended |
| 993117 | An older state was granted | **The checker's error.** The object left while the survivors were away, its receiver was abandoned, and the operator said `--keep-older`. The checker does not know of that word, so such seeds still fail |
| 999596 | A minted object was `LOST` | **A loss**, open. See below |
| 978143 | A protected shard stayed lost after `--keep-older` | **A shard's loss**, open. See below |
| 991569 | A lone joined cluster never opened | **An outage.** See below |
| 1023650 | One call of the final audit went unanswered | **An outage of one deleted id**, [since fixed](bugs/recovery/seats-point-at-each-other.md). See below |

## Four seeds, from their traces

Each was replayed at 49efd558 with `--trace`. None has a test of its own.

**999596.** bra asked aus for the object at 20 s, and never told aus that it had it, so aus still carried the state. bra was rebuilt and kept older copies with no record of it. Then use was abandoned, and at 208 s the object was marked `LOST`.
`Fate` keeps a carried state only if no seat at all is written off, since the object may have gone on to that one. So `LOST` is no wrong answer, but the state was on sound disks, and no client was granted a later one.
A copy at the rebuilt cluster itself would have been held back for a second `--keep-older`. A carried state should wait for that word too. Not built.

**978143.** The survivor, alone in its rack, came back 4 s before the disaster. It joined shard 1.1 and logged positions 3 to 41, but lacked 1 and 2. It copied four other shards, and did not ask for this one in that time; why is not known.
An incomplete replica counts as no copy, even for `--keep-older`, so the shard is rightly listed as lost and answers nothing wrongly. The class is protected, so `give-up` should bring its objects back from their standbys, which was not run. Objects of a `survive: rack` class would be `LOST`.

**991569.** The first guess, that a rebuild went unrecorded, was wrong: there was none. A power cut ended just as the disaster struck, so the two survivors were a majority of the voters, and the three wiped hosts started at once.
The leader made voters of those while the disks were in doubt. Most voters then had no evidence, and the cluster waited for `--current`, which the simulated operator does not say while a witness is up.
That is the cause that "Add no voter while a cluster's disks are in doubt" removed. The seed was not replayed with that change.

**1023650.** The id was being forgotten, so seats 2 and 3 both had a tombstone of generation 2. Their holder was retired 1.5 s later, with a rebuilt heir. Both seats ended with an inferred pointer of generation 2 to the other, and a claim goes round until its time is up.
By reading, `Verification.rival` did that: an unconfirmed candidate gives way to a candidate of the same generation, so two that are judged at once both give way. Nothing was lost here, as the right answer is `NOT_FOUND`.
Two unconfirmed live copies of one generation would drop each other in the same way. No run has shown such a pair. The tie needs one winner, but a confirmed candidate never gives way, and a survey does not say which kind it saw.

## Before 0.5.0

Two of the 1,069 such seeds in 2000001..2135000 [gave an epoch twice](bugs/ownership/update-repeats-epoch.md). These ran after that fix, and none had run before. "All three" is `--with disaster,outage,slow_handover`.

| Commit | Range | Choice | Seeds | Failed |
|---|---|---|---|---|
| fceba062 | 3000001..3036000 | All three | 314 | 0 |
| fceba062 | 3500001..3500300 | Any | 300 | 0 |
| 48232bbc | 3036001..3072000 | All three | 304 | 0 |
| 7fd686db | 3100001..3102500 | `outage,abandon,slow_handover` | 331 | 0 |
| 7fd686db | 3500301..3500900 | Any | 600 | 0 |
| af585f84 | 3072001..3090000 | All three | 131 | 0 |
| d94404c1 | 3200001..3242000 | All three | 347 | 0 |
| d94404c1 | 3600001..3600500 | Any | 500 | 0 |
| d94404c1 | From 3242001, stopped at its failure | All three | Not counted | 1: [a wrong `NOT_FOUND`](bugs/recovery/stale-blank-is-not-found.md), since fixed |
| bee043fb | 3330001..3372000 | All three | 328 | 0 |
| 1d072fcf | 3400001..3499999 and 3700001..3726000 | All three | 1,013 | 0 |
| 1d072fcf | 3600501..3601000 and 3800001..3800500 | Any | 1,000 | 0 |

The last two rows ran on that commit's sources before it was made. Each of these bugs showed in about one seed in 500 to 3,000, so a thousand clean seeds do not rule out another as rare.
