# The network's share of a busy thread

## The problem

On [sixty dense hosts](dense-runs.md) the thread that serves shards was full while the machines were 63% busy. It had to become about a third cheaper.
These are the shares of that thread which are neither the store's nor replication's. The virtual machines' are worked out from their whole processes' profiles. The lab had two regions of five hosts, on a machine that was short of CPU.

| % of the thread | Virtual machines | The lab | Done |
|---|---|---|---|
| Writing to sockets | 8 to 9 | 7.4 | Left to a sender |
| Waiting on sockets, and reading them | About 6 | About 8 | Nothing |
| Parsing and writing protobuf | 3.5 | 3.7 | Nothing |
| Timers that watch passed-on calls | 1 to 2 | 3.2 | They look only when the view changes |
| Round trips and finished lists, worked out for each cluster request | 1.5 | 1.3 | Once for each view |

Nothing else in the gateway, moves, the directory or sessions had over 2%. So this side can give about an eighth, and not a third. The last two changes were not timed apart; their methods left the profile or shrank in it.
The timers mattered beyond their share: each call polled every 20 ms, so the longer calls waited, the less of the thread was left to serve them.

## Who writes

| Option | |
|---|---|
| Links on another loop, always | It would take the reads too, but adds two wake-ups to each message at a light load, where wake-ups are the cost. Not built |
| Move a link between loops as the load changes | Writes that are queued for the old loop can be overtaken. Not built |
| A second Netty channel on a duplicate of the socket | When the peer hangs up, Netty reads what is left even if told not to, and would take bytes from the middle of a frame. Not built |
| **A thread that only tries each write once** | The loop keeps the channel, TLS and all errors. What the socket does not take goes back to Netty |

The sender writes to a duplicate of the descriptor. Otherwise Netty could close the socket during a write, a log's file could get its number, and packets would land in the log.
Leases and signatures never go by the sender.

## What it gains

On a quiet machine of 32 EPYC cores, at `b2db42ee`, where it worked at every turn of a thread that was 70% busy:

| Three hosts flat out, two runs | Without | With |
|---|---|---|
| Cycles a second | 61,500; 65,900 | 56,400; 67,400 |
| Cycles per core-second | 14,900; 16,100 | 12,600; 16,000 |
| The serving threads' µs a cycle | 45.6; 42.1 | 48.8; 40.8 |
| The senders' | | 4.1; 3.3 |

So with two peers it only costs: writes are few and large, and their bytes must cross to another core. **It now works only with four peers or more.**
In `profile-dense`, at 1,430 activations a second on each of ten hosts, the senders took 177 µs an activation, beside the serving threads' 605. The run without it failed in the script, so no gain is shown by itself.

## Gathering sends

On virtual machines the thread ran 55 to 62% of the time at two fifths of the load, and waited for a core for 24 to 31% more, behind their network's tunnel. It made about 1,000 turns a second at any load, so packets never grew.
We guessed that sending only every few milliseconds would cut packets to a half or a third. So [gathering](gathering.md) began at 60% and was whole at 85%, and the sender kept to it too.
Seventeen hosts of four cores took each interval in turn, for 12 s at a time. Each figure is one round.

| Activations a second for a host | Interval, ms | 0 | 2 | 4 | 8 |
|---|---|---|---|---|---|
| 570 | Local p99, ms | 33, 51, 39 | 37, 39, 39 | 39, 46, 58 | 54, 30, 59 |
| | Thousands of packets a second | 57, 62, 60 | 60, 55, 58 | 54, 55, 55 | 53, 56, 58 |
| 1,430 | Local p99, ms | 51, 70, 46 | 67, 44, 66 | 68, 41, 47 | 84, 59, 69 |
| | Thousands of packets a second | 74, 78, 82 | 69, 74, 73 | 68, 74, 71 | 69, 72, 71 |
| 2,500 | Local p99, ms | 72, 71 | 80, 72 | 67, 52 | 70, 55 |
| | Thousands of packets a second | 99, 91 | 90, 82 | 80, 80 | 79, 79 |

Even 8 ms spared at most a sixth of them, and no wait was clearly shorter. We did not find out why so few. It is in [experiments](../experiments/README.md), as `gathered-sends`.
Raising the serving thread's priority to nice -10 on one host changed neither its share nor its wait for a core.

Callers who wait for each answer also paid for it. In one noisy pair of runs, six hosts with TLS and 1,200 cycles in flight did 11,400 a second with it and 15,700 without.

## Wrong guesses

- **A thread's share shows what removing it gains.** Below saturation a loop spends any time that it is given on more and smaller turns.
- **The blocking Java client had become 8% slower than 0.3.1's.** That was a busy machine. On a quiet one the two did 28,200 and 28,500 cycles a second.
