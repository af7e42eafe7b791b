# A leader's restart ended its owners' minute to save

**How it showed.** `MinuteToSaveTest.evenIfEachOfItsHostsThenRestarts` passed on its own seed, and failed on the next 19. In those the leader was elected again after its restart.
On real hosts, with the other voters hindered so that it won, an owner's standing ran out 27 s after the retirement, and its last save was refused.

**Cause.** A leader renews a [parting](../ownership/parting-wait-too-long.md) only while it knows that one is running, and only the leader told other hosts of it. So one that restarted and won again had nobody to hear it from.
It did ask the others for the cluster's last standing, but that is the new seat's if the cluster was added again, and it leaves out the renewals.

**A wrong guess.** The bug seemed to need the cluster to be added again, since none of 8 seeds failed without that. But there the leader restarted within the seat's own 20 s of standing.
With the restarts 21 s later, a plain retirement failed on 20 seeds of 20.

**Fix.** A host that knows of no running parting for a retired seat of its cluster asks three others at each renewal of its lease (`PastStanding`), until it hears of one or of the end.
The answer says when that seat's standing ended, and what is left of the last renewal.

**Why that gives no second owner.** An heir relies on two things: each lease was granted by half of the clusters that stayed, and none is taken once the last has run out.
A lease that is passed on is one of those, and is counted from when the question left. So it ends no later than it does at its source, and one that has run out is passed on as run out.

| Not taken | Why |
|---|---|
| A leader renews without knowing | The heir may have seen the parting end, and granted the objects |
| Hosts tell the leader with each request for a lease | Every host would send it throughout the minute, and a restarted host already had a way to ask |
| The lease goes in the controller's log | No clock counts across a restart |

**Cost.** Three small calls for each host's renewal: just after a retirement, after a restart, and between a parting's last lease and the news of its end.

**If every host restarts at once,** none of them knows of the parting, so at first its owners had only what was left of their 20 s. Now the leaders of the clusters that stayed ask at each renewal what is left, and tell it back (`PartingCopies`).
It is the same passing on, so the same argument holds. The answer also ends a cold start, so the restarted leader first has its disks checked, and needs half of those clusters.
The simpler rule, to renew while the others have granted lately, is unsafe: a request that is delayed can be granted after the heir has seen the end.
`orTheyAllRestartAtOnce` restarts them at 13 moments of the minute. A host of 0.3.1 does not pass a parting on.

**Tests.** That test and `orItStaysRetiredAndTheyRestartAfterItsOwnStanding`, on 20 seeds each. Both then cut the owner off, and check that it has stopped by the next grant.
`hostsThatRestartWhileCutOffDoNotLengthenIt` has the hosts pass the lease round while the heir waits it out. At first it watched only the owner, and missed the planted bug
`parting-grows-as-it-is-passed-on`, since the owner's lease lapsed just before its host got a false one. So it also demands that no host has any lease left after the next grant.

On real hosts with default settings, the leader was elected again in one run each: 0.3.1 lost the owner's standing at 26 s, and with the fix its save at 45 s was acknowledged.
Earlier runs gave no verdict, as they paused a third voter until there was a leader. A voter that has restarted needs both others' answers, so that wait always ran out, and the pause came near a session's length.
