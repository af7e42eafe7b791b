# Verdicts near capacity

**Problem.** On thirty real machines of four cores, a healthy cluster of 16 served 2,000 activations a second for each host. Nothing was stolen, and there was no fault. The judge set a host aside ten times from the warm-up on.
Up to 1,972 of 3,072 shards went short, 7,000 were copied, 2.1 million calls were shed, and the local p99 was seconds for 110 s. Once the verdicts paused, the same load had a p99 of 76 ms. In another run, 18 hosts of 25 were set aside during one repair.

## Why each fell

These are the percent of the time for which a shard loop ran, and waited for a core, in the 3 s before a verdict.

| Second | Host | Its loop | The other loops, as a rule | The charge |
|---|---|---|---|---|
| -23 | h15; h6, a voter | 57 + 32; 53 + 38 | 75 to 90 in all, and all compiling | 113 and 92 ms, where others took 10 to 15 |
| -16, 17 | h12, a voter | 47 + 45; 56 + 42 | 95; 75 | It stands still again and again |
| 24 | h6 | 57 + 37 | 85 | The same |
| 32, 33 | h11, h7, h3 | 78 + 20; 84 + 13; 76 + 20 | 90 | 36 to 64 ms, where others took 5 to 9 |
| 62 | h16 | 71 + 26 | 90 | 113 ms, where others took 10 |

- **The lateness was a queue.** A wait grows with one over the time to spare, so a loop at 97% answers many times later than one at 85%. The limit allowed for a long *usual* time, but the usual time was short.
- **The stalls were long turns** of a full loop. Voters came first, as their control thread and its packets take cores from the loop.
- **Each verdict made the next.** It gave the others 7% more work and a repair. The host was then idle, passed its probes in the least time allowed, and was copied back.
- **The brakes came late.** A cluster counts as overloaded once a third of its hosts refuse calls, which is the cascade's end. And among 16 hosts a verdict that had waited cost a 25th of the budget's unit.
- **Refusals counted toward a verdict.** They and slowness shared one score, so a host that had been turning claims away went at its first late answers.

## The rule

A verdict takes a host's capacity away, and starts a repair. If the others have room for both, a wrong one costs little, and nothing has changed.
Each complaint now says how busy the witness's own loop is. There is room while the median witness, with its share of one more host's work and a quarter of its time for copying, would stay under 90%. Among 16 hosts that is 61% busy.

Without room the accused is probed. Its reply tells where its loop's time has gone in the last half second.

| What is found | Then |
|---|---|
| Its loop has under half of the witnesses' speed, or it does not answer in 0.4 s. Little capacity would be lost | It goes after 1.5 s, whatever the budget. If it is grossly late, at once |
| The probes are slow even without their wait for the loop: its disk or network | It goes after 5 s of that, or at once if it is grossly late |
| It keeps standing still, neither running nor waiting for a core | It goes after 5 s of that |
| None of these, but it is grossly late again and again, as a very slow processor makes it | It goes after 5 s of that |
| None of these | No verdict, and no score. If it turns claims away it is demoted |

Such a verdict has the budget's full price. Speed is the time that the loop ran, over the time for which it had work. Linux counts running and waiting, but not stolen time for each thread.
So the time for which a timer was overdue, and the loop did neither, counts as waiting. A host with a quarter of its time stolen has three quarters of the speed, and stays.

| Option | |
|---|---|
| Longer limits, or a smaller budget | Any limit is passed by a loop that is full enough, and a sick host would stay longer everywhere |
| Count busy loops as overload, as 0.5.0 did | It only delays a verdict by 5 s, and a full loop stays full. It also [bars the demotion](signals-of-load.md) that would help |
| Demote first, and set aside only a host that is late with no primaries | Needs no new signal. But the judge rests 15 s after each step here, and a voter with no primaries was still over 70% busy |
| Excuse any host whose loop is full | A robbed loop is full too |
| Go by the time that the loop ran | A host that leads nothing would look robbed |
| Each answer to a batch carries the peer's load | No round trip, but a host that stands still sends no answer |
| **Probe the accused, only where there is no room** | A round trip more, and only there |

Only the last was built.

## What was wrong at first

- **Two late probes in a row were taken for a slow disk or network.** That build ran on thirty machines, in overload and through a retirement, with no cascade. Over a thousand findings were put down to the hosts' own work. But one voter at 88% was still set aside.
  The log did not name the cause, which it now does. Its disk was sound, so either its probes waited for cores or it had a few stalls. Probes are now weighed as a witness weighs answers, and a stall no longer makes the slow answers around it count.
- **Long turns, one after another, passed for a broken link** in the simulator. That verdict now waits for the examination too.
- **Six hosts that share six cores show nothing.** All lag alike, and a witness allows for its own lag. Each host needs a core of its own.

## On real hosts

Four hosts have a core each, and the quick compiler only. The machine ran much else. One host is stopped for a quarter of the time, 4 ms at a time. One run each, of 35 s, with the first form of the examination.

| At 11,000 activations a second | Before | With the examination |
|---|---|---|
| Set aside; demoted | 1, after 0.3 s; 0 | 0; 1 |
| Shards copied | 527 | 0 |
| Calls shed | 30,097 | 8,295 |
| Local p99 of the median second, ms | 135 | 68 |
| Of the worst | 2,474 | 1,655, before the demotion |

At 14,000 a second, which is more than they carry, neither set a host aside. The run with the examination was the worse one: it shed 455,000 calls against 230,000, and had one demotion.
Both refused logins at times, and the machine's speed drifted, so the cause is not known.

Among six hosts at 7,500 a second, whose loops were about 60% busy, one that was robbed of 60% or of 87% was set aside after 0.8 s. No activation was refused.

## Demotion

Some hosts had ended with no primaries while the others were full. The judge rests after a demotion, and the host's score grew meanwhile, so the second step took all that was left.
A score tells that the last step was too little, and not by how much. So the steps now at most double, and each spends the score that earned it.

The later run showed the rest itself to be the greater harm. It is 60 s for each step among eight hosts, and holds for all of them. Two hosts each waited out another's, and shed up to 29,000 calls a second for 40 to 50 s. Neither shed any once it was demoted.
The rest is there so that a change's own effects earn no further change. Moving 397 primaries had the others refuse claims for 4 to 8 s. So a host that has been in trouble for 7 s on end, all since the last change, no longer waits. That has run only in the simulator.

## Does shedding cost too much?

Not in the loop. In the later run, eight hosts were offered more than they carry, and shed 100,000 calls a second, nearly all of them repeats.
In their loops' profile, taking calls in and answering those that end at once was under 3% of the samples. Offered 60,000 activations a second and then 75,000, the group served 58,500 and 59,600, so it does not collapse.

One waste was seen only by reading. Every third try goes round by another host, even after `OVERLOADED`, when the path is not in doubt. Forwarding was about 1% of those loops, so it was left.

## Costs, and what is left

- Without room, one host that falls silent is left after about 0.55 s, and not 0.15, by the sum of the waits. Racks and dead processes are judged as before.
- There a host whose disk or network is moderately slow keeps writes waiting for up to 10 s. If it is only a little slow, it stays.
- A machine whose processor is simply slower looks like one with more work. Near capacity it is demoted, and stays a backup unless its answers take over about 0.2 s. A model tester found by reading that at first it stayed even then.
- So does a robbed one, if its kernel counts stolen time as running. The machines of these runs were not checked for that. Off Linux no loop seems busy, and the judge is as it was.
- With room, a healthy host that is late for a moment is still set aside, within the budget.
- All hosts must run 0.5.1 for any of this.
