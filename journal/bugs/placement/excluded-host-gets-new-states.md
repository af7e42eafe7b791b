# A host that a new rule excluded went on getting states

**How it showed.** On real hosts in racks r1, r2, r3 and r3, repair was paused and `host != h3` applied. Of 32 objects created 15 s later, 16 had their states in h3's log. With the fix none has, and all 32 are saved.

**Cause.** h3 stayed as a leaving member until its successor was complete. A leaving member is sent every write, but the primary held only the counted members against the rules.
That is right for a spread, which a move within a rack would always break. It is wrong for a rule that excludes a host wherever the others are.

**Fix.** One rule gives the safety, and two keep saves going.

| Where | Rule |
|---|---|
| `TermJudge` | A primary refuses saves while any member is excluded, leaving or not. It needs no word from the planner |
| `TablePlan` | An excluded host is spared, as one with a full disk is. So it goes as soon as any other member is complete, and its disk is kept until the shard settles |
| `Succession` | A spared primary gives way to any complete member. Otherwise it led until the planner's own choice was complete, which under a pause is never |

| Not taken | Why |
|---|---|
| Only spare the host | Where every copy is excluded, as with one replica or a new `disk = ssd`, the last ones stay and get the states |
| Only refuse | Each shard of that host would refuse saves until it was copied, though two allowed copies are complete |
| Let an empty, allowed host lead at once | It serves nothing until it has fetched everything, so reads and releases would wait too |
| Send the excluded member heads without states | Such a member is neither complete nor filling, and could not lead. That is a third kind of replica for one rare case |
| Let these copies ignore a pause | They may be most of a cluster's data, and an operator pauses for a reason |

Those were judged by reading. The first two are what the planted bugs `excluded-leaver-gets-states` and `excluded-host-is-not-spared` leave.

**Cost.** A shard whose complete copies are all excluded saves nothing until one has moved. `status` and the refusal say so. `class apply` warns of it, and needs `--force` while repair is paused.
Applying the rule with `prefer` first avoids the wait. Any other shard has fewer complete members while it is copied, as after a host's death.
A primary of 0.3.1 still sends states to an excluded member, and a leader of 0.3.1 does not spare one of 0.3.1, so newer primaries refuse until the copy ends.
Nothing in 0.4.0 can stop that primary, so a change that could newly exclude a host is refused until every joined cluster runs 0.4.0 (`RulesInAnUpgradeTest`). It goes by the rule's form, not by the hosts
that it excludes today, since those of a dark cluster are unknown.

A host of 0.3.1 makes no such check. Newer hosts see its change at three points:

| Where | Why not, or what was kept |
|---|---|
| The promise | It does not show the value, so every change at an older host would have to be refused |
| The vote | An older host may have voted already. Every later round must then propose that value, so refusing it blocks all changes, even the retirement of a dark cluster that cannot be upgraded |
| The preview | Kept. 0.3.1 lets no force override a cluster that says it has no room, and prints that cluster's words |

It previews its own cluster itself, and asks one host of each other. If all those run 0.3.1, no newer code sees the change before the vote. So the upgrade's steps say to apply classes at an upgraded host.

**Once such a rule is in,** an upgraded host can still keep states off itself. A leader of 0.3.1 spares a host that says it is short of room for a class. So until its cluster is upgraded, a host says that of each class that excludes it.
To refuse the states instead would stall the shard, reads included, until the host was judged stuck and lost its shards of every class.

Four real hosts had repair paused, and `host != h3` was applied at one of 0.3.1. Each row is one run of 32 new objects.

| Upgraded | Saved | States on h3 |
|---|---|---|
| No host | 32 | 16 |
| h3 alone, before that change | 32 | 20 |
| h3 alone | 32 | 0 |
| All but h3, which led | 20 | 0 |

What is left needs a primary of 0.3.1, and either a leader and an excluded host of 0.3.1 too, or a shard whose every copy is excluded. It is the first row: that release's own bug, which ends with the upgrade.
No simulated test can show it, as a simulated older host runs today's code.

**Wrong guesses.** That only the vote could close more: the older leader's own mechanism was overlooked. The first script for it upgraded h3 after the rule, and passed without the change, as a restart takes a leaving host out of its shards.
A host that restarts with an excluded tag looked like a third way in. Its test passed before the fix, on three seeds.

**Tests.** `ExcludedHostsTest`: four of its cases failed before, each on all three seeds. `ExclusionFaultsTest` changes the rule twelve times among pauses and power cuts; 150 seeds passed (`-Dexclusion.seeds=150`).
