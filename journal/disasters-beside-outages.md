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
