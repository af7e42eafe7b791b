# Copies take a disk past a strict `freedisk` bound

Found by the model that fixed [a bug beside it](../overload/burst-passes-freedisk.md), by reading, and then shown in the simulator.

**How it showed.** A host had 24 MiB of room above its bound. During a backup, 40 states of 1 MiB were replaced by small ones at once, and it went 24 MiB under the bound.
A substitute with 30 MiB of room, joining under 60 saves of 1 MiB, goes 49 MiB under. One whose copy is held up goes 31 MiB under when 60 objects of 1 MiB are activated at once.

**Cause.** Each is charged to the primary's loan, but nothing was refused for it.

**Fix.** A before-image asks the loans as a save does. In a burst its change is `OVERLOADED`; with no room at all the backup fails, and the game goes on.

**Cost.** Only under a strict `freedisk` rule: near the bound a backup can fail, and a delete during one can be `OVERLOADED`.

**The fix for tails and grants.** A tail cannot be refused without stalling its shard, nor a grant without making a tight disk an outage. But the member can go.
An incomplete one puts off a run that would pass its bound, as it does when its disk is swamped, and tells the leader. The planner then gives its replicas to other hosts.
If there are none, a member that has copied nothing leaves all the same, as long as two others are complete. Saves are refused either way, and grants go on.

**The limit.** The shard waits meanwhile, and so may others on the same link. So after 2 s the member takes what it is sent. That happens if no leader answers, or if no host can replace
a member that the shard needs, or one that has an earlier copy. Dropping those too was turned down: such a disk is freed only by the deletes that it is sent, so a full cluster of three might never recover.
A host that is past its bound counts toward no write, so no save breaks the rule.

**Tried.** A new member kept a state that did not fit as a damaged record, to be copied later, and objected until that entry had committed. That held the substitute above its bound, but it is unsafe.
A primary relies on every member having each record that changed in its term. In the simulator such a save was answered `UNKNOWN`, and then shown and reported as fully replicated while the substitute had no state for it.
So was a record after a grant. That report is all that a repeated write asks for, so it would be acknowledged a copy short. Leaving out only the starting tail's states would still show a write that two racks have.
The primary would have to know which records a member lacks, and keep that across terms, as it does for [short records](../commands/unknown-write-shown-short.md).

**A new member that the shard needs, in 0.4.1.** It says that it has no earlier copy. While no other backup is complete, the primary asks its loan before any change that carries a state to it.
So that grant or release is `OVERLOADED` in a burst, and `RULES_UNMET` once there is no room, until some host has room. Without this member the shard would serve nothing at all.
A member with an earlier copy, and one whose leader does not answer, still give in after 2 s.

**Tried for those.** The primary asked the loan of every incomplete member. The open test then ended with its grants refused, and so did `andOneOfGrantsWhileASubstituteIsIncomplete`, in which they must go on.
A delete needs a grant, so such a disk could never be freed.

**A member that has missed saves, in 0.5.0.** It now leaves as a new one does, though no host can replace it. It needs room for states that it never had, which no delete of its own copies would give.
One that has missed only grants stays, so a full cluster of three still takes deletes. Its states replace equal ones, so compaction can keep it above the bound. That was first thought to hold by itself, as one run of a burst of 60 MiB showed.
After other changes the same test went 11 MiB under. The member counted up to four bytes for each that it was sent, took nothing for 2 s, and then took everything.
It now counts such states once, and has its 2 s again whenever a run has fitted. That second change did nothing alone. With both it stays 20 MiB above, and the burst's grants take some seconds.
What is left is a member that the leader does not hear, or that its shard needs for a second copy. It gives in after 2 s, since the other choice is an outage.

**Tests.** `DiskBurstTest.soDoesOneOfSmallSavesOverLargeStatesDuringABackup`, `andSoDoesOneThatIsUnderWayWhenASubstituteJoins` and `andOneOfGrantsWhileASubstituteIsIncomplete`. Each was expected to fail, as was `evenIfItsShardHasOnlyOneCompleteCopy`. `aMemberThatMissedSaves…` was too. `aSubstituteThatTheLeaderDoesNotHear…` still is.
On real hosts, a substitute with 30 MiB of room stayed 5 MiB above its bound, while 60 objects of 1 MiB were granted in 0.8 s.
