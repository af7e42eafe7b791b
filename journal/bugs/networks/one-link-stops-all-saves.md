# One lost link stopped every save

**Found by** a model tester, on real hosts. It came from [the first fix for racks that are apart](racks-apart-stop-logins.md), which had also left `racks-apart-stop-saves` open.

**How it showed.** In racks of 1, 2 and 2 hosts, the lone host lost its link to one other. None of about 630 saves succeeded until the link was back.

**Cause.** The judge kept one end of a bad link out of all its shards, and in a tie that could be the only host of its rack. Between two racks of three, no choice was right.

**Fix.** Neither end has to go. [`Bypasses`](leader-cut-from-wan.md) already took forwarded calls through a third host, and now takes all that concerns shards: batches, their answers, copies and loans.
The judge's rules for partial cuts (`Separations`, `ReachSurvey`) are deleted.

- A peer that has owed an answer for 300 ms is probed. After half a second it is also probed through a host of its own rack, of the sender's and of a third. If only those answer, the bypass opens, at about 1.4 s. A replica counts as stuck at 2 s.
- A backup answers by the way that the batch came. Its own review would take a second more.
- The peer's rack mates are probed too. Without that, nine hosts found their bad links one at a time, as shards moved, and `PartialCutTest` had late logins in its sixth second.
- The direct probe has half a second more than the others, or a host that woke from a pause between their deadlines would be bypassed.

**Bugs that this made.** The third host could be [one that a rule excludes](bypass-through-excluded-host.md), or [a sick one](bypass-keeps-sick-host.md).

| Option | Why not |
|---|---|
| Blame the end that has a substitute | It does nothing for two racks, or for three hosts |
| Put every primary in the third rack | The planner, the choice of successors and the copier would all have to know the cut, and a new leader would not. Not built |

**Cost.** While a cut lasts, the third host carries the traffic, and each end sends up to five probes a second for each lost peer. Their throughput was not measured.
A peer that is merely late gets up to two probes a second. Where there are substitutes, one end is still set aside for about 3 s.

**Left.** A backup of 0.4.0 does not answer by the bypass, so both ends must run 0.4.1. If one end leads the controller, saves are refused [until it has given way](half-cut-leader-stays.md), for about 6 s on real hosts.

**Tests.** `LostRouteTest` cuts every pair of hosts or racks, both ways and each way. With `-Dsim.racks=122,221,1111,222,333` that is 381 cuts, and no save failed or took 3 s, after the first 15 s where the leader was cut. Also `PartialCutTest.andSaved`.
On real hosts, two racks of three were apart for a minute, with three hosts and with nine. No call failed, and the longest save took 3 s.
