# A rack that came back deleted its own complete copies

**Fixed.** Acknowledged data was lost. Found by a sweep of the simulator (seed 605929, one of about 8,000), and then shown on real hosts.

**How it showed.** The racks are r1, r2, r3 and r3. The drain of h3 to its rack-mate h4 is under way when r1 goes off, and the copies finish.
r1 returns, and the other racks are destroyed before it is refilled. Nothing was written meanwhile, yet on real hosts 16 of 32 objects were gone, in three runs of five.

**A wrong guess.** It was first thought that the rack had never had every write, and that the seed demanded too much. Nobody had looked at its disks.

**Cause.** A term settled once it had as many complete members as replicas. The leaving h3 counted, so h2, h3 and h4 settled a term in two racks.
A host dropped any copy from before a settled term, whatever had happened since.

**Options.**

| Option | Why not, or what was kept |
|---|---|
| Leave leaving members out of the count, in the state machine | A host of 0.3.1 would compute another map, and an old log would replay differently. It does nothing for terms that are already settled, or for three copies in one rack |
| Settle no term whose placement is `unmet` | Not built. A broken `freedisk` rule is `unmet` too, so full hosts could never drop the copies that fill them. A vacant shard could never be drained |
| The primary says that its term falls short | Kept. It already judges its members against the strict rules for each save, and the state machine has neither rules nor tags |
| The host that would drop a copy judges the open term itself | Kept. It needs no other host to be upgraded |

**Fix.** `PlacementCheck.isFullSet` is the one rule: enough members that are not leaving, and no strict rule on fixed tags broken, the two-rack rule included.

- A host drops its copy only while the open term is a full set, all complete, with no next term. This alone saves the data, in a mixed cluster and on a map that 0.3.1 got wrong.
- Once every host runs 0.4.0, a primary marks any other term `falls_short`, and it does not settle. So its former members stay listed, are copied from, and hold up a drain. Old entries lack the mark, and replay as they did.
- Such a term does not raise the horizon past a former member, which would make that discard its records when it rejoins.

**The check.** The seeds hold every dropped or discarded copy to `DROPPED_ONLY_ONCE_REPLACED`, from the stores' own metadata and the machines' true racks.
With the old rule put back, one of seeds 1 to 300 failed it (133); no other check of data noticed. With the fix, seeds 1 to 900 gave one alarm, which was the check's own mistake.
In seed 270 a substitute met a later horizon, and gave up only positions from before it had joined. So a partial discard is judged by the term that wrote those positions.

**Tests that proved too little.** Planting the bugs showed that two scenarios never reached a full term that breaks a rule. A host that restarts in another rack
is left out of its shards, and one that a rule excludes is never filled. Three copies in one rack do reach it, and so does a rule that excludes another member.

**Cost.** A needless copy stays on its disk until the shard is whole again. A drain waits while a class's fixed rules cannot be met.

**Three copies in one rack.** Keeping the other racks' copies was not enough there. Such a term took no saves, but it could acknowledge a delete, so after one grant no
absent copy could be shown to lack nothing. If that rack was then destroyed, the shard was lost though two racks had every write. Placing only two copies in the rack would have
mended that, but halves the margin if it is the other racks that never return. So the term keeps its three, and is marked `in_one_rack`: it acts as a short-handed one, and refuses deletes too.
The mark waits for 0.4.0 on every host, since the shard map reads it. 

**Two replicas.** They were first left unmarked, and so could still be lost this way. The mark alone would have been wrong: a marked term takes its starting tail for unacknowledged,
and a survivor's tail for unshown. Both rest on two steps that a shard of two skipped: the word that vouches, and the question before the acknowledgement. It now takes both, so a save costs it
what it costs a shard of three. Without the question, the saves of the last two seconds were withheld after every retreat. A term that 0.3.1 led has no such word, so its survivor keeps
a write that ended `UNKNOWN`, as it did before.

**What is left.** A host that still runs 0.3.1 drops as before. A class that only prefers to be spread has a full set in two racks, and a cluster of two racks has one in a single rack: their saves go there too.

**Tests.** `ReturningRackTest`, on three seeds. On real hosts the scenario kept all 32 objects in five runs of five.
