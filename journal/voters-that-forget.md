# Voters whose disks forget

## The problem

Raft assumes that a disk remembers. A restored virtual machine does not, and cannot tell. If it just waits for a leader, it may follow a deposed one, and there are two controllers. So a restarted voter first asks the others, as [`Rejoining`](../core/src/main/java/io/tenure/core/controller/raft/Rejoining.java) describes. This entry is about what that rule left open.

Each part of the rule was taken out in turn, to see that the tests notice:

| Without | Tests that failed, of 102 then |
|---|---|
| Waiting for answers | 7 |
| Refusing candidates behind the best log | 6 |
| Stepping down on learning of a new run | 1 |

## Choices

**An empty disk does not resume.** It could, by the same rule. But a voter that has lost its log is simply a dead voter, which the leader replaces anyway, and then corruption needs no code of its own.

**Runs are numbered.** Incarnations are random, so "a new one" has no order: a list of them grows for ever, and trimming it makes old ones new again. A voter numbers its run one above any that it hears of. The run also carries its address. Before it did, a cluster that came back at new addresses re-elected its leader twice a second, because followers had no way to learn each other's.

**An even group needs one more answer** than half of the others. The forgotten quorum may have been of the next, larger group.

## What failed

All three passed the first 40 seeds of random faults.

**The best log can vanish** (13 of the next 600 seeds left no leader; the three that we traced were this). A leader with an uncommitted tail reports it, and then loses its disk. The others back no candidate behind a log that no longer exists. Asking again after 2 s without a leader is as safe as another restart, and finds a floor that can be reached.

**Removing a dead voter before adding its successor** (6 of 2,800 seeds). That is the usual advice, and we followed it: the group never depends on a newcomer. But three voters pass through two, a "dead" voter may only be cut off, and then one wiped disk is fatal. Adding first passes through four, which outlives one lost disk and any passing faults. We then added first in every case, which was also wrong (25 of 3,000 whole-system seeds): a wiped host became its own successor, was wiped again, and left two dead voters of four. So the order depends on what is known. A silent voter goes last, and one whose log is certainly gone goes first.

**The founder's old disk led alone.** A cluster begins with one voter and grows within milliseconds, and we judged that window too short to matter. But the checkpoint from that moment stayed on disk for 256 entries, and one damaged record took the log back to it. The whole-system simulation found two controllers. Now a change of voters is always a checkpoint, the first entry lists the hosts, and a sole voter that knows of two others must hear from them all. Founding on several hosts at once would also have closed it, at the cost of a second protocol that recovery would need too.

**A run from an earlier cluster** (1 of 100,000 seeds). A rebuilt cluster's blank hosts got late questions from its predecessor's voters, and kept the runs in them. Serials begin afresh in each cluster, so one matched a new voter, whose messages then went to the address that it had had before. The second voter was never reached, and the cluster had no leader for good. Making blank hosts forget runs would weaken what a wiped voter's answer promises. Instead a voter whose run names another address begins a new one.
