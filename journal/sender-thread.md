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
With four peers, [gathering](gathering.md) therefore begins at 60% and reaches 4 ms at 85%, and the sender keeps to it too.

Callers who wait for each answer pay for that. In one noisy pair of runs, six hosts with TLS and 1,200 cycles in flight did 11,400 a second with it and 15,700 without.

## Wrong guesses

- **A thread's share shows what removing it gains.** Below saturation a loop spends any time that it is given on more and smaller turns.
- **The blocking Java client had become 8% slower than 0.3.1's.** That was a busy machine. On a quiet one the two did 28,200 and 28,500 cycles a second.
