# A rescue drops the planner's turn

## The problem

The planner cut a table into slices, and kept three collections to go on where it had stopped. That was so that a rescue, for which calls wait, never stood long behind an ordinary turn.
It still stood behind one slice, and that slice's commit. The slices date from when plans ran on the leases' thread.

## What replaced it

A turn reads only what it was given, and a change of leader already threw its result away. Now a lost host does too, and the rescue begins at once. So a table is planned whole.

| Option | Outcome |
|---|---|
| Slices, as before | A rescue waits for up to 16,384 steps of search and a commit |
| All tables in one turn | The least code. But with many classes a turn takes many seconds, and each verdict would drop all of it |
| **A few whole tables in a turn, which a loss drops** | Kept. With tangled rules the other tables wait for that one's pass |
| Dropping a rescue for a further loss too | Hosts that fail one after another would put it off for ever |

A dropped turn still runs to its end, on a thread of its own. Failover was not timed for this change alone.

The ramp of a stopping host had a clock of its own, and now reads that of its absence. Three timers for the next plan became one, which keeps the earliest time.
A first version reset it in every turn. Had one table's turn come just before a ramp's end and another's just after, the first would have missed its last step. That was found by reading.

## Tables side by side

With 450 hosts on crowded machines, the verdicts on a silent rack came after 0.40 s, and the plan for its 5,719 shards after 1.65 s. The planner had a third of a core, and its tables waited for each other.
In a cluster with cells a rescue now plans them on up to four threads, and commits each as it is ready. A crowded machine shares its cores out by thread, so that should also get more of them.
One thread that commits after each table was the other way, but each next table would begin on the control thread, which is then applying the last one. Tables with a cap on hosts' replicas still go together.

A draft whose hosts are all in its cell is no longer revised, which was 28% of a rescue's CPU. `CellsTest` finds the same loads without.
