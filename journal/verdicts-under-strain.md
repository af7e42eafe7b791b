# Verdicts that outran repair

[A later entry](signals-of-load.md) has replaced gradual leaving, and the rule on full threads.

**Problem.** On [sixty overloaded machines](dense-runs.md) the judge set hosts aside 44 times before the run began, and 62 times in it. Each verdict left shards to copy, and copying had 4% of a thread.
Repair never ended, and 6,675 of 24,576 shards fell to one complete copy.

## Why the hosts were judged

The logs kept 94 verdicts. In 61 a host was `slow`, mostly at 12 to 130 ms where others took 3 to 10, and many passed their probation in the least time allowed. So they were only busy.
The other 33 said that a host had stopped answering or stood still. Thirty of those fell within the machines' traces:

| In those seconds | Verdicts |
|---|---|
| The hypervisor kept 42 to 62% of the machine's time. One also had a collection of 92 ms | 6 |
| It kept about a fifth | 2 |
| It kept a tenth at most, no collection took over 17 ms, and the machine was at most 75% busy | 22 |

The first guess was collections, and it was wrong. None of the 22 came in the first 150 s, and 18 came after 265 s, when the median host's files had outgrown its memory.
So the serving thread most likely waited for its disk, and a probe passes through that thread. No trace shows the wait itself.

## Why it fed itself

- The [budget](hiding-slow-hosts.md#a-budget) delayed a slow verdict by 1.5 s, and no other at all. It remembered 30 s of debt, where one verdict among 17 hosts costs minutes of it.
- Only a `slow` host stayed where it was a second copy, and only for 5 s.
- A host ran four copies, each with one page under way. At a round trip of 50 ms that is 80 pages a second, or 4% of a thread. So by this estimate a higher floor alone would have gained nothing.
- A change of primary waited for the same budget as copies. With a backlog, hosts that were well again led next to nothing for minutes.

**Roofline.** A share `3 v T` of the shards is short, for `v` verdicts a second on each host and copies that take `T`. With `T` = 30 s, 1% allows one verdict on a host in two and a half hours.
No judge is that sure. So `T` must be made zero: copy first, and leave afterwards.

## The rules

| While | A slow host | One that stands still |
|---|---|---|
| Copies can be afforded | Is set aside, and leaves at once | Leaves after about 0.15 s |
| The budget is spent | May be demoted. It is set aside once it has stayed slow for 1.5 s, and leaves 32 shards at a time, each once that is copied | The same |
| Shards are still short as well, or the debt is over a minute's budget | The same | Leaves after about 0.55 s, unless most of its rack is silent too |
| A third of the witnesses import, turn claims away, or often have a full thread | The same after 5 s, with no demotion | As in the row above |

A host that takes twice as long as makes a peer quiet does not wait for its copies. But none leaves a shard with one complete member, unless it is stopping or excluded.
A shard's second copy is excluded only once it is down, gone, or stuck for 2 s.

While shards lack a copy, copying's floor grows from 4% of the thread to 25% in 16 s, whatever is shed. One more copy runs each second, up to 32.

## What each gains

`StrainedClusterTest` has twelve simulated hosts, whose repair is throttled. Every 3 s one stands still for 0.2 to 0.45 s, or sends 20 to 60 ms late for up to 2.5 s.
These are 90 s on three seeds, by [this patch](../experiments/verdicts-under-strain/README.md). Computing is free there, so it shows nothing of repair's share, or of what a change of term costs.

| | Shards short, mean % | At worst | Verdicts |
|---|---|---|---|
| Before, on the first seed | 13.2 | 34 | 16 |
| **All the rules** | 2.5; 2.0; 2.3 | 17; 15; 13 | 12; 15; 13 |
| But a slow host leaves at once | 5.6; 11.2; 9.7 | 17; 32; 29 | 10; 14; 11 |
| But a short stall is judged | 4.7; 4.0; 4.0 | 17; 20; 13 | 14; 18; 14 |
| But debt is remembered for 30 s, not 300 | 2.9; 2.9; 4.0 | 17; 15; 13 | 13; 15; 14 |
| But slowness need not last | 1.3; 1.7; 1.5 | 17; 15; 14 | 21; 20; 23 |

The last row has fewer short shards, but half as many verdicts again, and on real hosts each of those changes hundreds of terms. So the wait was kept.
The rule on second copies changed none of these runs. When a host stands still for 0.8 s after a rack's loss, three shards fall to one copy without it, and none with it. During an import, twelve spells gave eight verdicts before, and now none.

## Demotions did the same

The first fix took a demotion to be free, since it copies nothing. On sixty machines no shard then fell to one copy, and lost racks were rebuilt in about a minute. But there were 62 demotions in a ramp of 50 s.
Each changed hundreds of terms, which made the next host late a second or two after. Ten seconds later its primaries came back, and it was late again. No host had yet turned many calls away, so none counted as overloaded.

A witness now counts as overloaded if its thread is full in a tenth of its ticks. In the next run, one cluster under such loads had one demotion and eight verdicts in seven minutes. It had little data, and other machines.
Since then the judge also rests after a demotion: 5 s for each primary that it gives every other host, and ten times that under strain. With 3,072 shards that is 53 s among 17 hosts, and 0.3 s among 214.

## With all of it

| One run each | Result |
|---|---|
| Six hosts on a crowded machine, at 4,000 activations a second. One in turn sends late, has a slow disk, stalls, or is starved | Set aside after 6.1, 6.7, 6.3 and 5.4 s, and no other host was |
| 276 machines at 400,000 a second | 68 verdicts and two demotions in six minutes. No shard had one copy until three racks were killed; then 56 had, for 4 s |
| The repair of those racks, with a launch in the middle | From 5,135 short shards to 182 in 105 s. So it gains steadily, but misses the goal of 60 s |

The restraint had a price there. A busy cluster demotes nobody, and twenty hosts turned away 83% of the calls that were shed, while 149 shed none. Moving a few primaries at a time off such hosts is the next thing to try.

## Why twenty noisy hosts miss their p99

That benchmark wants twice the calm p99, and [had four times](lodged-grants.md#on-real-hosts). The guesses were a slow judge, and lodging that does not work on real hosts. Both were wrong.
These runs of the first fix shared twelve cores with much other work, one run each, so only their shape counts.

| Question | Answer |
|---|---|
| The p99 | 97 ms, against 31 in calm. 0.96% of shards did not conform, none had one copy, and nothing was refused |
| From a host's first late answer to the judge's move | 0.1 to 0.3 s as a rule |
| The median grant on three hosts, with one 25 ms late | About 7 ms, against 5 to 6. The median write took 82 |
| The median of all activations, in the seconds after a verdict | 20 to 55 ms, against 2 |
| Cores for all hosts, calm and noisy | Compiling 1.0 and 1.7; control 0.5 and 0.8; serving 1.7 and 1.7 |

A late host cannot raise the median, so the remedy is the likely cause, though other work raised it too at times. A verdict brings 460 terms, as many copies, and their return. Every process applies them all and compiles that code, and here they share one machine.

**Roofline.** The p99 of 5 s allows 50 ms in which every call waits. A spell costs a twentieth of the calls 0.2 s, and three twentieths a change of term, which is put at 0.1 to 0.3 s. That is 25 to 55 ms, and there is about one spell in each 5 s.
So by this estimate no tuning of the judge passes reliably. A cheaper change of term might: one command that names the host, from which every member works out its own terms. That was not built.

The final judge has had no quiet run. Its only one had a p99 of 76 ms against 75 in calm, so the machine hid the fault. It failed with 1.7% of shards not conforming, which also counts those that move with all their copies. None had one copy.

## Costs, and what is left

- Under strain, writes wait for a sick backup until its shards are copied. With repair paused it stays, but leads nothing.
- A host that dies under strain is replaced 0.4 s later than otherwise. One that is a second copy, or is already leaving gradually, is waited for until it is down or stuck.
- A long repair takes a quarter of the thread, so a cluster that is nearly full refuses claims for it. The audit's `repair` refused none at 8,000 a second, and was whole in 30 s, in one run.
- A host within 5% of its `freedisk` bound still leaves a shard with one complete member, or saves would stop. Its disk keeps the old records meanwhile. That probably caused many of the 6,675, as disks were at their bounds by then.
- If half of the disks turn slow at once, the first of them look sick, and are set aside on 6 seeds of 24. They really are slow, so that stays.
