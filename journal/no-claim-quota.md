# No quota of claims

## The problem

On real machines a launch was followed by 7 to over 20 s of refusals, on hosts that had room. `ClaimQuota` held claims to an even rate once a host's queues had passed a limit.
It began at the rate from before the surge and climbed 5 to 10% a second, and clients' repeats kept it reached. Its floor was 2,000 claims a second, and two large launches served 1,980 and 2,120 for each host, so they may have measured that constant.

[It had been kept](one-scheduler.md) for its shorter recovery from one long burst. That trial had no stall at the start of a load that fits.

## Options

A model's measurements of 76f23d58, on three hosts with a core each, one run for each figure:

| | With the quota | Without |
|---|---|---|
| A launch at 2.5 times that fits, with 2 s of slowness at its start: refused afterwards | 96,550; 53,135; 6,679 | 172; 159; 78 |
| Refusals end after, s | 15; 9; 7 | 1 |
| A true overload: served a second | 12,200; 12,500; 13,500 | 15,400; 16,300; 15,100 |

A quota that remembers the greatest load, `ClaimRate`, won in the scheduler's model and lost to no quota on real hosts. It is in [`pacing-trials.patch`](../experiments/change-causes/README.md).

**Without any quota the scheduler's model swings.** There a claim is a tenth of its cycle's cost, and its writes come a second later. At three times capacity it granted 19,000 in one second and none in the next, since owners go first in a rush.
So one claim now starts after every 24 owners' calls, unless an owner has waited three quarters of its patience. The worst second then has 1,300 grants. With that guard at half of the patience, a second still had none.

At a lasting 2.5 times, it still swings between 1,300 and 23,000 grants a second, and saves wait up to 540 ms, where the quota kept them under 150. The old bound stays as a test that is expected to fail.
At ten times capacity with repeats, that model still has one second in four with no grants, and saves that take up to 2.1 s with their repeats. The quota did better there after its first swing.
With claims as dear as writes, it does not swing at all, and neither did real hosts.

## Measured

[`busy.py`](../experiments/change-causes/README.md), three hosts with a core each and data in memory, on a quiet machine of 32 cores beside four other labs. The two builds took turns, three times.
The second also had [the new pacer](headroom.md), which had next to nothing to pace here.

| | With the quota | Without |
|---|---|---|
| 6,000 a second: p99 of the median second, ms | 33; 27; 17 | 30; 33; 28 |
| 15,000 a second, in the 10 s after a stall of 2 s: served a second | 8,059; 8,802; 9,222 | 14,631; 13,908; 14,939 |
| Refused there | 69,839; 62,625; 58,516 | 5,098; 9,413; 1,868 |
| 45,000 a second: served | 8,819; 13,730; 15,897 | 17,729; 15,700; 16,293 |
| The longest write there, ms | 688; 279; 246 | 655; 623; 524 |
| The same on hosts at a fifth of their speed, about nine times their capacity: served | 4,169; 4,936; 5,012 | 5,079; 4,584; 4,803 |
| The longest write there, ms | 623; 557; 426 | 508; 557; 623 |
| Refusals end after that, s | 6; 2; 1 | 1; 1; 1 |
| Holds lost | 0 | 0 |

**Refusals did not end within a second of the launch's stall**: a few went on for all 10 s, in every run. The launch was meant to fit with room, but 15,000 is about nine tenths of these hosts' capacity, and their compilers shared the one core.
The cost is the longest write in a lasting overload, which about doubled.
