# The client: one state machine, and how it treats doubt

## Threads

The lease arithmetic and the repeats are where a client breaks promises, so the simulator has to run the real code. The logic is therefore a single-threaded state machine on four methods, and sockets are a shell round it.

For the shell, two blocking threads per host would have been shorter and would have made TLS free. But a client talks to every primary, so a cluster of 200 hosts would cost each game server 400 threads. Netty would have added several megabytes of dependencies, and version clashes, to every game. Chosen: one selector thread and an `SSLEngine`. All requests made in one turn of the loop leave in one write. Against a stub host on loopback, one client made about 300,000 calls a second (activate, write 1 KiB, release; 512 at a time).

The load generator runs many of these state machines on one loop. Against a stub host on a busy 32-core machine, one thread drove 85,000 cycles a second, and kept up with 30,000 activations a second of the standard workload at a lag of 19 ms (p99).

## Noticing a silent host

A timeout per call cannot be short, as a claim may rightly wait a minute and a move crosses oceans. So the client judges the *connection*: silent for two ticks of 250 ms, it is pinged, and after five it is given up. Ticks are counted rather than time, or a pause of the game server would make every host look dead at once.

## An unknown write

After a write ends `UNKNOWN`, the client does not know the object's version. At first the object was then lost, and the next grant's state settled it. But with one of three hosts paused for longer than the timeout, repeats met `RULES_UNMET`, and players whose sessions were sound were thrown out.

| Option | Why not |
|---|---|
| Block the write until its fate is known | A full disk would hang the game for hours, whatever its timeout |
| Repeat it in the background | `state()` would change behind the game's back, and a struggling cluster would get every unsettled state twice a second |
| Answer a repeat from the record | The first try may have reached too few replicas, so that is not saved |
| **Report `UNKNOWN`, keep the object, and repeat the write before the next write or read** | Chosen. Nobody else can have seen the unknown state, so a caller may simply go on |

A program written for the first rule drops the object and activates it again, and would wait for itself for ever. So a hold on which no call has been made since gives way to any claim.

## Late copies

A record names only its last activation, so a late copy of an earlier one was granted anew, and that stray grant then turned away its own session. Now the primary's host remembers the activations that records have forgotten, a client withdraws an activation that it gives up, and a claim may replace its own session's grant under a lower number.

The memory is not durable. A durable list in each record would lengthen every grant and still overflow on a hot object, and a mark for each session would add a commit just after a failover. A copy that outlasts the memory needs a second fault, and costs what every late copy used to.

## An absent object after an unknown attempt

Only a successful repeat settles an unknown attempt, and an activation of an absent object never succeeds. So whenever a shard's primary moved under such a call, even by plan, the game got `UNKNOWN` in place of `NOT_FOUND`. Eight of 60,000 seeds failed `FULL_SERVICE` so. Most were of minted ids, which made reservations the first suspect, wrongly: in the three that were traced, a client had deleted the object, and a move of primaries met the final visit.

Reporting the repeat's `NOT_FOUND` directly would be shorter, but the first attempt may still be on its way, and the history would hide a call that can have granted. So the client withdraws the activation as before, and then asks under a new number. That costs one more look-up, only in this case. `LOST` was overlooked at first, until one seed in the next 100,000 met it. Any other refusal of the fresh claim is still `UNKNOWN`.

## The retry budget

The usual budget fails a call when the tokens run out. Here a failed write is a lost save, and a dead host fails thousands of calls at once. So only activations that certainly did nothing are shed; owners' calls queue for tokens.

## Wrong guesses

- After giving up a host, any other seemed as good as the next. But hosts fall silent by the rack, and a second dead one cost another 1.25 s: in a simulated rack loss, writes finished at 2.9 s when the shards served at 1.8 s. The client now pings a few others while it still waits for the first.
- The client worked out a minted id from the session alone. When ids came to name the group, every simulated run failed; the prefix now comes with the lease.
- A `TAKE` between two claimants on the same client sends no request. It was recorded as an eviction, and the checker rightly found an eviction with no taker. It is now a loss of its own kind.
- Rising request numbers were assumed to be enough for mints. A repeated mint can be overtaken by later ones that are already deleted, and is then refused for good, so the client takes a new number.
