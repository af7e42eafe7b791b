# Stand-ins

**Problem.** A change waits for all three members, so one late host holds up three times the shards that it
leads. The [judge](../docs/hosts.md#sick-hosts) moves a sick host aside, but that takes some tenths of a second, and does
nothing for a stall that is over by then.

**What was built.** Each member gets a stand-in from its own rack, named in the term. Once a member is 4 ms late,
the stand-in syncs the entry in its place. A write is still on three disks within the rules. The code and its
rules are in [experiments/stand-ins](../experiments/stand-ins/README.md): 1,200 lines of the core.

**The first race** was in the simulator, at commit 95e41bb, where computing takes no time, so it gives packets and syncs in place of
CPU. 40 hosts in five racks; 2,000 activations a second, each with a write and a release; 10 s of one fault.
Builds with the judge have the median of three seeds, and the others one seed. In calm, every p99 is 1.9 ms.

p99 of activations in the first 5 s, and p99.9 of all 10, in ms:

| Fault | Neither | Judge | Stand-ins | Both |
|---|---|---|---|---|
| One host sends 20 ms late | 42; 42 | 2; 22 | 42; 42 | 2; 42 |
| One disk takes 40 ms | 104; 127 | 2; 85 | 2; 2 | 2; 2 |
| One host stands still 0.2 s a second | 2; 158 | 2; 139 | 2; 11 | 2; 6 |
| One host is starved | 43; 46 | 2; 37 | 23; 45 | 2; 21 |
| A tenth are sick, each for 5 s | 114; 167 | 77; 153 | 24; 107 | 5; 74 |
| Each host pauses 50 ms, once in 20 s | 2; 47 | 2; 47 | 2; 26 | 2; 32 |
| The same, once in 4 s | 42; 51 | 41; 51 | 10; 48 | 13; 48 |
| Each disk is slow for 50 ms, once in 4 s | 71; 80 | 70; 80 | 6; 6 | 6; 6 |

| Cost | Judge | Both |
|---|---|---|
| Packets between hosts, and syncs, for an activation: in calm | 12.2; 8.7 | 12.2; 8.7 |
| The same, with a tenth sick | 12.9; 8.7 | 13.3; 8.9 |
| Copies finished, with a tenth sick | 86 | 86 (stand-ins alone: 0) |
| One host is killed: shards that change their term; longest wait | 40; 17 ms | 67; 50 ms |

So the judge alone cures a lasting sickness, and stand-ins alone do not: a late primary is still late. Together
they are far better than the judge when trouble is brief or keeps moving. On latency, "both" wins.

**On real machines** the gain is much smaller. Forty virtual machines of two cores ran the standard workload at 5,320 activations a second, with the
patch on commit ac70eb9a. Calling on stand-ins was switched off, on, on and off within one run, 52 s each. Each cell has the two turns, in ms.

| | Judge | Both |
|---|---|---|
| Calm: p99 of the worst 5 s | 52; 50 | 47; 46 |
| Some host pauses for 0.1 s, twice a second: the same | 118; 78 | 54; 52 |
| Its longest activation | 557; 142 | 220; 245 |
| A tenth are sick, each for 5 s: p99 of the worst 5 s | 242; 143 | 142; 94 |
| Its longest activation | 651; 475 | 614; 287 |
| Its copies finished, in 20 s | 2,315; 2,060 | 2,343; 2,442 |
| The machines' CPU for an activation in calm, ms | 8.3; 8.0 | 8.7; 8.7 |
| Commits on a stand-in in calm, a second | None | 3,200; 3,400 |

So they hide brief pauses, and take about a third off a tenth sick, which is still two to three times calm. That costs 6% of the CPU, since on such machines
some member is late all the time. The run flatters them twice: the terms named stand-ins even while none was called, and an early version of
sharing by speed had overloaded a few hosts. It gave no p99.9 for each turn. A later run of the [final judge](judging-hosts.md#the-result-on-real-hosts) alone, on other such machines, had
62 ms for the pauses and 69 for the tenth, against about 30 in calm.

**Why they are not in the product.** Today any one member's disk has every saved write. With stand-ins it may lack
the last few, and cannot know: the point is to go on without telling it. So a shard is safe to reopen only from a
member *and* its stand-in. By counting:

| Hosts lost for good, at once | Shards lost today | With stand-ins |
|---|---|---|
| Any two hosts, or two whole racks | None | None |
| Three at random | Those of one trio | Eight times as many |
| Four at random of six, in three racks | 20% | 80% |

Most of those shards would in fact be whole. But to reopen one on that hope could forget a grant or a move, and
give an object two owners. We had expected the price to be CPU, and it is this. Robustness comes first.

**Checks.** 14 simpler rules, planted as bugs, each fail a scripted test. 300 seeds of shard faults that keep
members behind passed. So did 1,995 of 2,000 whole-group seeds, 1,055 of which committed on a stand-in. The other
five crashed in a handover of the controller's leadership, in code that the patch does not touch.

**Not built**, and the places to start again:

| | Gains | Loses |
|---|---|---|
| Let a stand-in count only while the controller has recorded that its member is behind | Only those shards are in doubt | A commit of the controller for each stall. In the run above, hosts called on stand-ins 5,000 times a second in calm, so either all would be recorded all the time, or only stalls that the judge finds anyway |
| Write to a spare, and then make it a member | No doubt at all | It may not count until the controller knows, and that is a change of terms |
| Replace one member at a time | Any two members vouch, which halves the exposure | Two sick hosts in one shard |
| Hide slow disks only: the member confirms receipt, and the stand-in syncs | A member that never stopped still vouches alone. It should keep the two rows about disks | Pauses and late sends |
