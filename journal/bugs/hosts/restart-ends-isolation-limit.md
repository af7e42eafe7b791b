# A cut-off cluster's hour ends if all its hosts restart at once

**Open.** It is what the fix for [one restarted host](restart-while-cut-off.md) left. A model that read the docs against the promises saw that it breaks one.

**How it showed.** In the simulator a cluster was cut off for a minute, and then all its hosts were restarted together. The owner of a `survive: rack` object lost its session, with most of the hour to go.
In a cluster that was not cut off, it went on saving.

**Cause.** The isolation limit counts from the end of the last standing, which only running processes know. A disk cannot say how long its host was down. So the new processes assume that no time is left.

**Why it stays.** A note on disk with the boot's id and clock would date the limit. But [a standing that is over lets owners save](../ownership/stale-host-vouches.md) only while most voters have run on,
and the note cannot stand in for that. Devices that are rolled back within one boot bring the note back with them. The hosts then see the same bytes, clocks and silence as after a plain restart,
and an owner from the snapshot would save beside its successor. So both are refused, and no fix was built.

**Cost.** The cluster's sessions end early, and it serves nothing until it is back in touch. What owners had not saved is lost. So it is if all the voters restart together, or most of them stay away for a standing.

**Mended: most voters, but not all.** That rule at first ended the sessions even if one voter ran on and the others were back in 2 s, which 0.4.0 did not.
A voter now vouches for one standing after it last had a lease from its leader, whoever has restarted since (`Continuity`). It is then no more out of touch than a host whose standing still runs, which is believed too.
So the exception of [`rolled-back-disks`](../rollbacks/rolled-back-disks.md) for a put-back within one standing holds throughout a cut, and not only at its start. A cluster with no standing grants nothing, so for a second owner the cut would also have to heal and return within that time.

**Not taken.** Letting a host that does not vote vouch in this way. It cannot tell whether the leader that renews its lease was put back.

**Test.** `OneHostsFaultTest.evenInACutOffCluster`, which is expected to fail, and `soDoOwnersIfAllVotersButOneRestartAtOnce`.
