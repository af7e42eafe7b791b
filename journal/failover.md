# Where a failover's time went

## The problem

On 40 machines a killed host cost some call 255 to 377 ms, and a silent rack 800 to 990, though the verdict came after 140 ms. In a lab the
new terms were open at 344 ms and the longest call took 1,278. Nobody knew where the rest went.

So a build was made that logs each step on every host, and each attempt of every slow call. It ran on 40 two-core virtual machines in five racks, with
three tables of 1,024 shards and 5,320 activations a second. Their network is a tunnel that uses the same two cores, their speeds differ severalfold,
and their calm p99 was 25 to 80 ms. Each figure from them is one run.

## The roofline

| Step | Needs at least |
|---|---|
| Noticing silence | 80 ms, which outlasts a collection, and a probe of 50 ms. A killed process resets its connections after 20 to 50 ms |
| Choosing substitutes | 5 µs a shard once compiled: 10 ms for a rack |
| Issuing terms | One commit of the controller, and one push to every host |
| Joining | One round trip and one sync |
| The client's repeat | One push of routes, and one ordinary call |

With a round trip of 3 ms that is about 170 ms for a rack, and 60 for a killed host. An election adds a probe and two commits.

## The timeline

In ms from the moment that a rack went silent.

| | Before, in a lab | One plan, one commit | With early terms and the drill | The same, the leader's rack |
|---|---|---|---|---|
| Verdict | 206 | 155 | 139 | 298; elected at 231 |
| Planned | 234, 351, 591 | 339 | 218 | 508 |
| Terms committed | 305, 553, 864 | 368 | 231 | 539 |
| Half of the hosts have them | 369, 603, 902 | 439 | 280 | 626 |
| Most are open | 1,250 | 680 | 340 | 700 |
| Longest call | 1,297 | 901 | 419 | 921 |

The first column is 15 hosts on eight overloaded cores, with a figure for each table. On the machines that build's longest call was 1,228 ms, and 2,314 with the leader's rack.
Counted from when they were due, as `tenure load` does, the longest local activations of the last two columns took 504 and 823 ms.

## What was found, by size

| Wait | Cost | What was done |
|---|---|---|
| A write of 64 KiB or more passed through the connection's window, which hid it from the check of new routes | Until the silent host was marked down: 1 s. This was the longest call that nobody could explain | It moves like any other call |
| Each table was planned only after the one before had committed, and its terms took a second commit | 120 ms a table on the machines | One pass over only the lost hosts' shards, in all tables. Their terms are worked out with it, off the leader's thread (`Successor`) |
| A term opened only once the controller had recorded it. Every host reported in dribs, and each push went to 40 hosts | 150 to 350 ms | Early terms, below |
| The planner's code had never been compiled | 165 ms against 68 on a lab's new leader; 182 against 78 on the machines | Voters plan for their own rack's loss four times after they start (`Drill`), and the rehearsal has 512 shards. The two were not timed apart |
| Full passes that found nothing took the leader's second core | 20 to 45 ms each, one after another | The planner rests for 250 ms after a rescue |
| A host that had just returned was the lightest, so it got most substitutes | The last 200 ms of the fourth column | A rescue counts a warming host as heavy. Not timed |
| A rack's terms were 190 kB for each host | Up to 64 ms of the leader's thread | Large commands are compressed. Not timed by itself |
| A request to the directory was refused during a change of primary, and its client backed off | Up to 400 ms, for new names only | It waits, as a client's call does |
| A call that was backing off, or went by another host, ignored new routes | Up to one backoff | It moves at once |
| Three watched hosts could share a rack | 1 s for one client in 175, by calculation | Routes name the racks |

Sessions, new connections and the retry budget cost nothing that showed.

A restart's calls of 350 to 700 ms had two causes. The 713 ms was the next fault's: a wait is dated by when it began, so the report put it in the phase before. The 354 ms
followed the restart of a former voter, which makes the leader stand again. A new leader forgot the ramps and gave the cold host everything. Now every host keeps them, and the longest calls after
a stop and a start were 97 and 118 ms.

## Early terms

A term had to be recorded as open before it committed, so that a member which it left out could not be chosen as the next primary. Three ways were weighed.

| Way | Against |
|---|---|
| Keep the second commit, and make it cheaper | Its cost is the leader's push, when the leader is busiest |
| Shrink the open term to the members that the next one shares | Simplest. But if those die before the term opens, the shard is lost though the member that was left out has everything |
| **Remember the early term beside the open one, and choose a successor that is right for both** | About 50 lines of rules. One case is still worse than before; [the shards' package](../core/src/main/java/io/tenure/core/shard/package-info.java) has today's rule |

The first draft had a hole. A substitute's answer that it had not joined was kept, though it could join afterwards. Answers are now void whenever a member restarts or is declared lost.
`EarlyTermTest` has that story and six others, and each rule has a planted bug.

## At 37,000 a second

The terms were open after 0.9 s: the verdict at 230 ms, the plan at 505. But these machines were 81% busy before the fault, with a p99 that had risen from 130 to 450 ms, and one of the load's
three machines ran over a second behind. Four racks could not carry the load, so the p99 stayed above 1 s for all 10 s, and the longest call took 7.2 s. That is a lack of capacity, which no failover cures.

## Before and after, in a lab

Ten hosts in five racks share eight cores with the load, at 400 activations a second and 256 shards a table. The builds ran in turn, three times each, on a machine whose other cores were busy.
Each figure is the longest local activation, in ms.

| Fault | Before | After all the changes above |
|---|---|---|
| A host is killed | 582, 492, 336 | 196, 248, 200 |
| It is started again | 91, 56, 71 | 138, 59, 44 |
| A rack goes silent | 352, 301, 393 | 254, 268, 234 |
| The leader's rack does | 569, 469, 537 | 354, 391, 424 |

## After, on the machines

One more run on 40 other machines, with every change above. The longest call of any kind, in ms:

| Fault | Planned at | Longest call |
|---|---|---|
| A host is killed, while a pass is under way | 152 | 296 |
| Another is killed | 83 | 157 |
| A rack goes silent | 311 | 689, and one of 1,376 |
| The leader's rack does | 452 | 742, and one of 1,209 |

So on such machines neither 150 nor 500 ms is reached, and runs differ widely: the earlier rack was planned in 78 ms, and this one in 150.

## What is left

- Each call of over a second went to a seed's address, in the silent rack, and waited until the client gave that connection up. Presumably its client had just started and had no routes yet; the load starts new ones all the time.
- A rescue waits for a pass that is under way.
- With the leader's rack, the probe of the leader, the election and the roll call follow each other: 160 ms more. Voters could probe the leader's rack while they probe the leader, which would save the roll call's 50 to 65 ms. It was not tried.
- On two cores a new leader plans while its compiler is busy with the leader's code: 200 ms in spite of the drill. Plans made ahead for each rack would avoid that, but each move of a shard would outdate them.
- A killed host's time is now mostly code that is cold on every host, as each joins a hundred terms at once.

## Why heartbeats stay

The judge sees only hosts that replicate, so it cannot find a dead host in an idle cluster, and it needs a roster and a leader, which heartbeats make. `Strain`, `Graces` and `Mistakes` lengthen
Raft's and every call's timeouts among starved hosts, and the judge reads them too. Folding the two would move that code and not remove it, and would let a verdict, which may be wrong at no cost, mark a
host down, which closes its clients' connections. No failover under load waits for a heartbeat.
