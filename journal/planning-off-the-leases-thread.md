# Less planning on the thread that renews leases, and failover with none

## The problem

In the run of 450 hosts a silent rack's three tables were planned 3.9, 5.5 and 6.9 s after the silence, since a rescue took one table a turn and each waited for the last one's commit.
A model's measurements of 76f23d58 put the search at 90 to 170 ms a table. They also had disk notices take a tenth of the leader's control thread near a bound, and a tally 22 to 33 ms.

## What changed

| Change | Gain by itself |
|---|---|
| A rescue plans every table in one turn | Two commits and two readings of the map fewer. One turn for a rack of 50 among 450 takes 0.2 to 0.4 s of a core. Not timed on real hosts |
| A disk notice is weighed for its own host alone (`DiskWatch`) | Among 180 simulated hosts notices took 26 ms of each second, the most of any work. They are no longer among the first five, the last of which takes 8 |
| Terrains, outages and a drain's progress are worked out on another thread | Not timed. What stays on the thread is one copy of the list of shards |
| From 48 hosts on, the leader leads no shards | Not timed. The rest of its cell leads a quarter more |
| Primaries go by each host's share | It carries out what [the hosts' scores](../docs/hosts.md#sick-hosts) ask for |

The design weighed notices twice a second. That bounds the cost as well, but delays a host that asks to be relieved, and has only 2 s before it gives in.

## Substitutes chosen ahead: built, and not in the product

[The patch](../experiments/substitutes/change.patch) has each placement name a substitute for each replica. A loss is one small command, from which every host derives the placements and terms. It takes only shards that are at rest and keep two complete copies.
The leader lists the hosts that are unfit at that moment, so a stale choice breaks no exclusion. The planner sees to the rest, and `Drill` goes.

| Tried | Outcome |
|---|---|
| One substitute, in another rack if possible | A lost host's rack-mates got nothing, and balancing copied 107 replicas where 96 were lost. So there is a first choice for the host, and a second for the rack if the first is in it |
| Placing the new hosts in order of name | A host that came back displaced another member than its substitute, and three replicas more were copied. The substitute goes last |
| Using `Succession` to derive the terms | Not built: a log must replay alike in every later release |

Among 180 simulated hosts that lost a rack, the longest write took 194 ms against 249, and the leader's log pushes came to 27 MB against 33. The write's p99 was worse, 127 ms against 45. That is one seed, and the simulator does not charge for planning, so **the gain is not shown**.
The rack's verdicts came in three batches, and so did the commands. Most of the log is the primaries' reports, which the patch does not shrink.

**Why it is out.** `StrainedClusterTest.stallsAndSlowSpellsDoNotOutrunRepair` fails with it: one shard was short of a copy for 33 s, while its substitutes were set aside in turn and gradual moves used up the throttle.
Of eight seeds, the test fails on one with the patch and on two others without it. So the cause is probably in the order of copies and not in the patch, but that was not traced.
The patch has a version of the test that bounds the time for which any shard is short, in place of looking once at the end. It fails too.

[A trace on real hosts](silent-rack.md) later put planning at an eighth to a third of the stall, so the patch was given up.

**What else it lacks.**

- `SubstitutesTest.aSilentRacks…` expects one command for a rack, and fails. The rack's hosts are probably judged apart.
- `PulseTest.aCrowdsSaves…` missed its bound by 0.04 ms on its own seed, and on none of fifteen others. The patch gives it forty tries on each side in place of ten, with which it passes.
- It passed 70 random seeds, and has never served calls on real hosts but in one overloaded lab. Without `Drill`, a cluster of three plans with colder code, which is not timed.

## `copies-pass-freedisk` stays open

A member with an earlier copy, which no host can replace, is sent the state with each grant. Three more ways were weighed on paper.

| Way | Against |
|---|---|
| It leaves, as a new member does | Deletes then stop, and only they would free its disk |
| It leaves and rejoins in spells, so that deletes get through | Each return stalls every shard on that link until it is put out again |
| The primary sends the head alone if the member has that record's body from before its gap, and else a record with no body | The most promising. The primary must know where each body was written, and [which records a member lacks](bugs/placement/copies-pass-freedisk.md), across terms |
