# Explaining a slow call

A tester, a model, paused a class's standbys for 1.5 s. `tenure top` said only `SERVING 1572.7`, on one host, with no
time of day, and forgot it in a minute. The home cluster logged nothing. No metric told of syncs, of the voters'
signatures or of one class, and no alert watched writes.

The budget was 1% of the request path, and few hooks, since that path is to be rebuilt.

## How a call's time is accounted for

None of the first three was built, so their costs are from reading.

| Option | Outcome |
|---|---|
| A trace that travels with each call | Calls share every batch, sync and round of signatures, and `Async` carries no context. It would touch each layer, and every quick call would pay |
| A list of open calls, which a timer asks what they wait for | Every call pays for the list, and each waiting place needs a way back from the call to itself |
| Only each host's histograms, for the operator to compare | Names a slow disk, but not the call that it held up, and a single stall drowns |
| Each shared wait reports itself if it was long, and a slow call is matched with those afterwards | Chosen |

There are five hooks, all on `Probe`: a call's start and end, the log's sync, the voters' round, a batch's answer, and a
request to another cluster. The rest is in `host.monitor`, to which the core's own list of slow calls moved too. A call
under 10 ms pays for two counts and a comparison.

The match walks back from the call's end, taking the wait that ended last. A wait counts only if it concerned the call:
a replica must be a member of its shard, and a request to another cluster must be for its class and id, and begin after
it. So the explanation is an inference. It can be short of waits, under 10 ms each or pushed out of the 2,048 that are
kept of a kind, and that time is then called `object`.

## What a first design got wrong

These were found on paper.

- **The host's own pause.** After a collection or a `SIGSTOP` every wait seems late, and the disk or a peer would be
  blamed. A 25 ms timer, which runs only while there is work, finds such pauses, and they are taken out of each wait.
- **The worst wait never ends.** A replica that hangs is replaced, and the call ends before its batch does. So a link also
  reports when a shard leaves it, and the disk is asked how long it has been over its present write.
- **Distance drowns the rest.** By total time, ordinary moves from Japan filled the list, and would have filled the log.
  Calls are ranked by what is left after twice the round trip of each far request, and after waiting for an owner.
- **One player, five classes.** Matching by id alone blamed the standby of `escrow/ann` for `inventory/ann`.
- **A flood.** In an overload every call is long. Four a second are explained for each class, kind and outcome, and after
  that only one that is a quarter slower than those.

A primary knows that a replica was late, but not why. Putting the sync's time in each answer would have changed the
hottest message. Instead each host keeps its longest sync and pause for each minute, and `top` joins the two by the wall
clocks. If those are minutes apart, the cause is missing, and the table of disks still has it.

## What it costs, and what it showed

`bench/run --quick --only cycles` timed adf9942b against acb4c53c, five runs each in turn on an idle 32-core EPYC:

| | Cycles per core-second | Median |
|---|---|---|
| Before | 9,462; 10,940; 11,000; 9,740; 11,260 | 10,940 |
| After | 9,139; 11,660; 10,630; 10,960; 11,910 | 10,960 |

No cost shows, but runs that differ by 20% cannot resolve 1%. So the two hooks of each call were also timed alone, in a
loop with warm caches: 16 to 44 ns a call, the sampling of hot objects included. A cycle takes 91 µs of a core, so that is
about 0.15% for three calls. It leaves out the hooks of batches and syncs, the count by class, and cache misses.

Three profiles of a host that ran flat out on a quiet machine then put all of the hooks at 0.43, 0.49 and 0.70% of the shard thread. One on a busy machine, while it was still compiling, had 1.3%.

In a lab of four hosts with 18 players, one disk was made to take 2 s a sync, and its host was replaced in half a second.
The twelve worst calls, at all four hosts, named that host and its disk. Ordinary saves with a standby 100 ms away logged
nothing, though the first activations on cold hosts did.

## Alerts on waits

`TenureSlowActivations` looked only at `local` grants, and so did the console, which was blank in a group whose classes
are all protected. A fixed limit cannot suit both a class that stays at home and one whose standby is 210 ms away. Hosts
now report that round trip for each class, and the limit adds 2.5 times it, which is the widest step between buckets.

## A count that was an estimate

Once, just after replicas had moved, `status` showed 27 objects and 3,994 bytes, for 25 and 407,432. A shard is counted
afresh at each new primary, and the leader scaled the counted shards up to all of them. That is sound for a million
objects, but here one object had nearly all the bytes. Counting faster would take the thread just when a failover needs
it. `status` now prints what has been counted, as "at least", and how much of the cluster that covers.
