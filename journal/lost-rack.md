# Where a lost rack's seconds go

**Problem.** A killed or silent rack held calls for [3 to 9 s](bugs/hosts/killed-rack-costs-leases.md), against a goal of 1 s, and cost leases where the control thread had no priority.
[An earlier trace](silent-rack.md) ended at the opened terms. [This one](../experiments/lost-rack/README.md) also follows each slow call's attempts.

**The chain is half a second of small steps.** The seconds came from three things: those steps waiting for a core, calls that fell into a timeout beside the chain, and survivors that could not carry the load.
A killed rack now meets the goal on machines with room. A silent one is about at it, and misses it on full cores. No answer was wrong in any run.

## The timeline

In ms after the fault, one run each, with medians where there are many. The machines have four cores and one host each. The lab has ten hosts on five cores, and 512 shards a table.

| | Machines, 5 of 30 killed | Machines, 2 of 8 frozen | Lab, killed | Lab, frozen | Lab, the leader's frozen |
|---|---|---|---|---|---|
| Build | b6750a8d | 0e9ba0a7 | b6750a8d | b6750a8d | b6750a8d |
| Shards that change | 1,600 | 2,296 | 924 | 921 | 924 |
| A new leader | | | | | 317 |
| Verdicts | 18 to 86 | 257 | 88 | 244 | 475 |
| Planned | 137, and the rest at 281 | 432 | 372 | 542 | 687 |
| Hosts have the terms | 276 | 466 | 429 | 625 | 731 |
| Backups have joined | 293 | 544 | 494 | 719 | 796 |
| Open | 379 | 651 | 643 | 1,015 | 967 |
| New primaries serve; the last | 401 | 713; 1,050 | 643; 807 | 1,049; 1,332 | 991; 1,259 |
| The longest call | 999 | Refused | 1,094 | 1,765 | 1,728 |

Routes reached the clients within 30 ms of the terms. No slow call that was read had waited for a lease, a signature or the retry budget, and no survivor lost its lease. A substitute only has to sync the tail.

- **Planning was the longest step on full cores.** It is about 45 µs of plainly compiled code for each shard, so 40 ms here, and took 190 to 490.
- **From the terms to the first answer are about eight turns** of shard loops and two of the controller. In the lab a loop ran for a sixth of the time, and the optimizing compiler took as much.
- **The frozen cluster on the machines was left with six hosts for eight hosts' load,** and refused 12% from then on. That is a lack of capacity.
- **A lab at its edge shows how 1 s becomes 5.** The held calls all start at once, the host turns claims away, and a claim that is refused five times has backed off for over 2 s.
- **A call of 5.5 s on the 30 machines came 10 s after the kill.** A slow host was a shard's second copy, and a source of copies. It took 300 ms as a follower, so its neighbours shed 25,000 claims, some of them ten times.

## What changed

| Change | By itself |
|---|---|
| [A new primary holds calls until it serves](bugs/placement/new-primary-refuses-calls.md) | Saves two or three tries and their back-off, 100 to 250 ms of the longest calls |
| [Clients pass nothing by a host that has lost its shards](bugs/clients/call-goes-round-by-a-silent-host.md) | Such calls took 1.1 to 1.4 s, where the next longest took 0.54 |
| [Contacts are dealt across racks](bugs/networks/two-silent-contacts.md) | In the simulator, 0.45 s in place of 3.1 for another cluster's calls |
| The rescue is planned at the control thread's priority | Below |
| In a container that priority needs no privilege | Not timed. A real host had the right niceness on every thread |

The lab with the quick compiler only, at 4,000 activations a second, one run of four faults each. All have the first two changes but the first row, which ran while the machine was much busier, and so proves nothing.

| Frozen; the leader's; frozen; killed | Verdict to plan, ms | Calls over 1 s | The longest, s | The p99 before the first, ms |
|---|---|---|---|---|
| b6750a8d, no priority | 339; 712; 778; 300 | 3,763; 13,848; 14,482; 5,803 | 2.5; 8.7; 6.2; 5.3 | 148, and later 336 to 754 |
| No priority | 421; 299; 233; 602 | 2,016; 1,064; 840; 2,068 | 2.0; 1.4; 1.5; 1.9 | 122 |
| **Control and the rescue go first** | 114; 120; 118; 149 | 1,487; 42; 160; 0 | 2.0; 1.1; 1.2; 0.8 | 77 |

The control thread's share of that gain was not measured apart. On the 30 machines a killed rack's longest call took 0.8 s with 0.5.0, and 0.7 with ca546b9f, which has other changes too.

| For the plan | Outcome |
|---|---|
| Make it cheaper | Its profile is flat: the search has a sixth, the terms a quarter, and former hosts a sixth. Perhaps half could go. Not built |
| [Substitutes chosen ahead](../experiments/substitutes/README.md) | Would save the last 100 to 170 ms, for a stored format |
| Put every computation first | Routine passes and tallies would then take a small machine from its shard loop |
| Tables side by side without cells too | Built. It should save 0.1 s of the second column, but `RackLossTest` demands one commit there. Not timed |
| Begin again at each further verdict | In the first column the last came 37 ms into the plan, so it would save 0.1 s. Among 70 hosts it would put the plan off |

## Leases with no priority

A pod may not lower a niceness, but it may raise its other threads'. Niceness ranks threads only within a control group that has a CPU weight, so there the two are the same, and 448 hosts lost no lease with the first.
Anywhere else it would put the host behind other programs. So it is done only by a container's first process, and only if it sees a weight. A command that is run in the pod then outranks the shard loops while it lasts.

**With no precedence at all, starved voters still lose leases.** A renewal queues at the leader, waits for the round of Raft that is under way, and then for its own. So queues of about 0.75 s use up its slack.
The kill's first second brings the leader ten packets from each host, mostly polls for signatures and complaints. In the model, 96 hosts lose a rack, and each packet then costs a control thread this much. These are the leases lost by 80 survivors, on two or three seeds:

| | 1.25 ms | 1.5 | 1.75 | 2 |
|---|---|---|---|---|
| As it is | 0; 0; 0 | 44; 80; 76 | | 80; 80; 80 |
| Late renewals keep to relays | 0; 0; 0 | 86; 80; 96 | | 80; 80; 80 |
| A late poll asks the leader only if the others are silent | | 26; 74 | | 80; 80 |
| [A late poll waits a quarter of the grace for that](../experiments/spared-leader/README.md) | 0; 0; 0 | 0; 0; 0 | 81; 114; 91 | |
| One fallback poll at a time | | 0; 0 | 80; 111 | 79; 80 |
| The last two, and the relays | | 0; 0 | 58; 0 | 81; 80 |

We had guessed that repeated renewals were the flood, as they were a quarter of the packets of a leader of 448. They seem to be its result. Nothing bought over a third more room, where precedence gives 2.5 times the CPU, and the two that gained delay signatures when voters are silent. None was kept.
What would mend it is an inbox that takes Raft and renewals first. `CrowdedVotersTest` expects that case to fail.

## What is left

- **One silent host** under strain is given a second, and a rack of an overloaded cluster 0.4 s and the grace. That is [deliberate](verdicts-under-strain.md).
- **A client that starts while its chosen seed is silent** opens its session after 1.3 s.
- **An update to another cluster** waits out its timeout if its contact is silent, by reading, since updates and scouts are not watched. Atomic writes, looks, waits and posts within the cluster took under 0.5 s in the simulator, among 12, 30 and 60 hosts.
- **Each session's first claim at a new primary is sent back for a later date,** which is one more exchange after the hold.
- **A slow second copy stays in the writes.** It could be only a source, as it is elsewhere. But the primary would then be the one complete member, and its loss would stop the shard until the slow host had been copied. Not built.
- Nothing here ran on 448 crowded hosts, where planning took 2.5 s, or under a kubelet.
