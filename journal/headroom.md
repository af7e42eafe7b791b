# Background work gets what clients can spare, or do not feel

[A later entry](handover-that-ends.md) bounds a handover's time, and [another](warming.md) builds the warming.

## The problem

Each class of background work had a floor that grew with time, and a handover also kept [a timetable](handover-timetable.md). No constant suits every load: 4% starves repair, and 25% refuses claims.
In the scheduler's model at 90% of capacity, repair had 17% of first attempts refused, and a handover 8%.

## Options

| Option | Outcome |
|---|---|
| Thresholds on the thread's lag | Busy hosts always lag |
| A target for the waits | They vary twofold between runs |
| Compare the claims' mean wait with that in a pause which all hosts make together | A model's prototype on 76f23d58, one run near capacity: 320 calls shed a second in place of 7,800, none refused in place of 2,068, and a p99 of 282 ms in place of 2,662. No replica was finished in those 14 s |
| **The same pause, but two shares, and the 90th percentile** | Kept |

What changed from the prototype, all by reasoning and none of it raced:

- **Two shares.** A quarter of the thread is always felt at 70% of capacity, and a lost rack must still be mended as fast as before. So missing copies get the *spare* share, which only falls when calls queue.
- **A percentile.** A slice of 0.4 ms that meets one claim in twenty moves the mean by a hundredth, and the p99 by a tenth.
- **A share grows only while it is used.** Otherwise the scrub would have raised it to a half before any handover began.
- **A receiver says when a bundle had to queue**, and its sender takes that for being felt. A retired cluster has no clients of its own, and its parcels would otherwise wait in the heir's heap.
- The least share is 1%, not 0.2%, and needs no pause. Shards with one copy keep their quarter.

A host whose classes are all protected has no local waits to go by, so only its queues slow its gentle work.

## Measured

A quiet machine of 32 cores, with five labs side by side and data in memory. The two builds took turns, three times. The second also has [no quota](no-claim-quota.md).

### Repair

`busy.py`: three hosts with a core each, which can serve about 16,000 activations a second, refill 192 replicas of 900,000 small objects. Strain then began at a lag of 10 ms.

| In 26 s of repair | Floors | `Headroom` |
|---|---|---|
| At 14,000 a second: refused | 152,040; 28,998; 28,041 | 0; 0; 0 |
| The p99 of the median second, ms | Refusals | 119; 1,126; 95 |
| Of the worst | Refusals | 1,434; 5,603; 1,851 |
| Replicas left after 24 s | 51; 0; 0 | 166; 192; 186 |
| At 19,000: served a second | 8,774; 11,320; 14,252 | 16,129; 16,654; 17,007 |
| Replicas left | 58; 0; 0 | 192; 192; 192 |

The first row is both changes together: with the quota, thousands were refused in the 6 s before the repair too, as they were in two runs without it.
**Near capacity, repair is many times slower.** All replicas are copied side by side, so 24 s at the least share finish none. `TenureBackgroundSlow` says so after about five minutes.
A lag of 10 ms is usual on one busy core, so the threshold became 25 ms, a tenth of a claim's patience.

**Whether a lost rack is whole as soon as before, at 70% of capacity, was not measured.** Only the model shows it: `WorkSchedulerTest` has the quarter at once there.

### A live retirement

`causes.py 44 12:retire --hosts 1 --rate 1000 --shards 128 --stored 60000`, on six cores. Local `survive: rack` activations in the clusters that stay:

| | Timetable | `Headroom` | Timetable, idle compilers | `Headroom`, idle compilers |
|---|---|---|---|---|
| Steady p99, ms | 6.9; 6.0; 5.7 | 6.0; 6.7; 5.1 | 6.7; 4.5; 5.1 | 5.1; 5.7; 4.4 |
| Worst 5 s over that, with no event | 1.12; 1.05; 1.08 | 1.03; 1.06; 1.13 | 1.40; 1.11; 1.04 | 1.08; 1.07; 1.05 |
| In the retirement | 1.28; 1.53; 1.56 | 1.35; 1.29; 2.18 | 0.92; 1.29; 1.03 | 1.22; 0.89; 1.47 |
| Which is, in ms | 8.8; 9.2; 8.9 | 8.1; 8.6; 11.1 | 6.2; 5.8; 5.3 | 6.2; 5.1; 6.5 |
| The free objects were inherited within, s | 30 or more | 20; 20; 25 | 30 or more | 15; 15; 15 |

**The pacer alone is felt no less than the timetable, and misses 1.2.** It is through sooner, and has no constant that fits one size of cluster. Its worst run is unexplained.

## Compilers

A model's trace of 76f23d58 showed that a live retirement is felt mostly as compiling: in its first second the compilers went from 0.4 cores to 3.4, and serving threads waited for a core. One run each:

| Changed | Worst 5 s over a steady 3 to 4 ms |
|---|---|
| Nothing | 4.3; 6.2 |
| No displaced players | 4.5 |
| A second retirement, on warm code | 3.3 |
| Compilers at nice 19; at `SCHED_IDLE` | 2.7; 1.8 |
| No sweeps | 1.5 |
| `SCHED_IDLE`, and a fifth of the timetable's least rate | 1.6 |

**Warming was not built.** The start-up cache already has the profiles of a rehearsed retirement, and no warming can beat a second real one, which lost to idle compilers. The pacer's slow start spreads what is left.

Idle compilers won above too, by about a third. **Hosts do not use them yet.** These labs have six hosts on six shared cores, where one host's compiler takes another's core. A host that is saturated while cold would never warm up,
a starved compiler can hold up a safepoint, and an unprivileged process cannot raise a thread again. One of the earlier runs stalled for 460 ms.

## Changes that pile up

Each change had a sweep of its own for every shard, so hosts with no time gathered a scan for each. Later changes now join a sweep that has yet to begin: `QuietHandoverTest` has eight changes cost one scan of each shard.
A cohort whose own records are all through ends even if another's are stuck. One with over 1,024 stuck records in a shard still holds up those that joined it.

The storm on real machines that left 1,016 lists unfinished was not repeated. In a lasting overload a handover now has 1% of the thread where it had 12%, so such a storm may well take longer to clear.
