# A leader that lost its route to one rack stopped every save

**Found by** a model tester, on real hosts.

**How it showed.** Of nine hosts in three racks, the leader alone was cut from one rack. It marked those hosts down and stayed, and no save succeeded until the cut healed.

**Cause.** Hosts are marked down by the leader's hearing alone, and the judge of health hears no witness that is down.

**Fix.** While any host is down, the leader has the other voters ask some of those (`ReachContest`). A voter that gets an answer counts all the hosts that answer it, and so does the leader.
If a healthy, undrained voter counts strictly more twice in a row, it is handed the office. Both count in the same way, so each handover raises the leader's reach, and the office comes to rest.
No voter is replaced between the first lost count and the handover.

The new leader then blamed the three far hosts one after another, since the old one met them one at a time and a tie goes against the accused. That took the rack out again.
A dispute that a host has lost, or won on its word alone, in the last 10 s then counted against it (`Disputes`). Its [broken paths](../../judging-paths.md) have since taken the place of that memory.

| Option | Why not |
|---|---|
| Give way to any voter that hears the missed hosts | In a cut between two racks the office would bounce |
| Keep a host up on another's word | It would get no lease and no log |
| Ask every voter that is up | Built first. One behind the cut made the first round last 3 s, and voters were replaced meanwhile |

**Cost.** While a host is down, each voter sends up to eight questions every 5 s. Saves are refused for the 4 to 7 s until the handover, and the 3 s in which the far hosts prove themselves.
If only the leader's own packets are lost, it may replace voters first.

**Tests.** `PartialCutTest`: leaders, relays, voters and primaries, each cut both ways and either way.
