# A starved cluster that lost its leader's rack ended its sessions

The docs admitted it, and the model that worked on the clients measured it: `StarvedHostsTest.aStarvedClusterStillReplacesASilentRackAndOnlyThat`
passed with its own seed, but failed 88 of 150 others.

**Cause**, from a trace of the messages. Only a leader could renew. With stalls of up to 0.7 s the voters missed the leader after 2.6 s, and the next one had
applied its first entry after 6.1 s at the median and 14 s at most. A renewal then took 2 s more, and the last good one had been sent up to 4 s before the loss.

**Fix.** The voters keep the sessions' clocks (`session.Witnesses`, on `controller.Electorate`). A host whose leader has not answered a renewal in 0.5 s asks them,
and a majority renews. A session expires only once a majority has noted no renewal for a lease. In 200 seeds no owner then lost an object, and the least that was left of a lease was 2.6 s.

Shortening each step of the election was not tried: the sum was too far over.

**A wrong turn.** At first a voter had to have the log to note the leader's renewals. Owners then outlasted the election, and 14 seeds of 60 lost them ten seconds later:
the leader had added a voter, four of six were needed, and the newcomer had no log yet. A note now needs none.

**A second cause.** That newcomer took minutes to get its log, and nothing could be committed meanwhile, so 26 seeds of 200 could not write. MicroRaft steps
back by one entry for each refused append. A refusal now says where the log ends, and the leader goes straight there.

**Longer stalls.** The second tester of this fix, a model, stalled six real hosts for 1.3 s at a time and then stopped the leader's rack. The leases of 24, 20 and 24 of 24 owners ran out, on a crowded machine.
With stalls of 0.9 s none did. The guess was that polls were too slow. In the simulator 7 seeds of 20 failed, all about 20 s after the loss, and their traces showed two other causes.

- The election took up to 17 s, and after 10 s the voters refused to renew. Another fix had made a host stop saving one session lease after its own lease ends, and renewals used the same check.
  They need only the isolation limit: a majority of the voters is not cut from its controller. That left 1 seed of 20.
- With a leader back, the voters abstained, but its answers took over 5 s and were thrown away. A renewal that has waited 1.5 s is now granted by the voters whether or not they hear a leader. None of 60 seeds then failed.

The leases then lasted, but in 19 seeds of 20 writes failed half a minute after the loss. The leader's dead rack-mate was marked down only 20 to 55 s after the election: a leader left its own pauses out of every silence,
and a starved one is nearly always paused. It now leaves out the longest, and the others only until it has read some host's beat again. That takes 7 to 9 s.

**Replacing the dead voters.** [Countersigning beside the commit](stalling-hosts-save-nothing.md) left sessions that ended, and saves that outlasted their 15 s, up to minutes after the loss.
All the late ones that were traced fell in the seconds in which the leader changed its voters. A starved leader gets to that late, which hid the link.

- It added a successor before it removed a dead voter. Six voters need four, and two were dead, so every renewal and save needed the newcomer, which took about 5 s to get the log. One of five whose host is down now goes first.
  Doing so for one whose host is up was dropped: that host is then a spare, and with a hung disk it could be chosen as its own successor for ever.
- Voters that are asked to countersign during a change differ on who votes. The host asked again only once the dead ones had timed out, and by then its patience was over. It now asks again as soon as two answers differ.

Neither needs starved hosts: a slow copy of the log, or a voter that is 200 ms behind, will do.

| Of 300 seeds, with 40 saves each from 30 s after the loss | Sessions end | A save outlasts 15 s |
|---|---|---|
| Before | 7 | 11 |
| The first change, for two dead voters | 0 | 12 |
| Both, in their final form | 0 | 9 |

**Two more causes, as a voter is replaced.** About one seed in sixty still lost a late save. A probe asked every host for a signature beside each save, over 150 seeds.

| | Late saves of over 8 s | Of them, beside a refused signature |
|---|---|---|
| Before | 8 | 3 |
| Voters that differ on who votes count together (`JointMajority`) | 6 | 3 |
| And a host also asks the voters that its roster names | 1 | 0 |

The first was a wrong guess at the cause, and is kept since it ends a real wait. The host that was refused was always the new voter itself. It asked the voters in its own log, which began with the founding snapshot, and so named only the dead founder.
No save ran out of time in those 150 seeds, before or after, so the tail is the evidence. One earlier seed in which sessions ended during the election was not traced.

**Still open.** In the nine seeds above it was the first save, or the first two. At these stalls the election, marking the rack down and starting new terms take half a minute or more, and a save that is sent meanwhile can outlast its 15 s. It ends `UNKNOWN`. Its owner keeps the object, and the next call saves it once (`aSaveThatOutlastsTheFailover…`).

**Tried.** The election takes 6 to 19 s, as voters stand on stale pre-votes against the one that they have just backed. Ignoring pre-votes for a while after voting made that 6 to 12 s in twelve seeds. It was not kept: it changes every election under load, and the writes that fail a minute later have another cause.

**Cost.** A renewal sends each voter one more message, shared among all that come within 5 ms. A session expires about 0.1 s later. In a starved cluster more renewals come from the voters, and so without `wanted`.
While a dead voter is replaced there are four for a moment, not six. While voters differ, each round of countersigns is repeated every 50 ms.

**Tests.** `StarvedHostsTest.soItDoesWhateverTheTiming`, and in `SessionsTest` those that name the voters. `leasesOutlastThatWithTheLongestStallsToo` has the seeds that failed with longer stalls.
`VoterReplacementTest` has each of the last two causes alone, and `andWithTheLongestStallsThatArePromised` now allows no eviction, and no failed save from 50 s after the loss. `soDoSavesThatAreSentAsTheRackIsLost` is expected to fail.
