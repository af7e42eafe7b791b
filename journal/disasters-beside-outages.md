# Seeds that combine a disaster with an outage

**Problem.** No seed found [the two owners](bug-uncopied-arrival-is-lost.md), since `Plan` never let a disaster meet an outage or a slow handover. And two copies of an object were noticed only if clients happened to reach both.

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
| 960203 | An object waited out its retired holder's standing | [A bug of the fix](bug-uncopied-arrival-is-lost.md). Mended |
| 993117 | An older state was granted | As documented. The object left while the survivors were away, its receiver was abandoned, and the operator said `--keep-older`. The checker does not know of that word, so such seeds still fail |
| 999596 | A minted object was `LOST` | Not settled. It was sent to the cluster that kept older copies, and others were abandoned, for which `Fate` says `LOST` by design |
| 978143 | A protected shard stayed lost after `--keep-older` | Open. Its survivor had been away for 40 s, and was still being refilled. The check allowed this for a protected class until `--keep-older` opened those too |
| 991569 | A lone joined cluster never recorded its rebuild | Open, and not diagnosed |
| 1023650 | One call of the final audit went unanswered | Open, and not diagnosed |
