# An object on its way to a shard that is given up waits for a claim

**Open.** Nothing is lost. **Found by** a model tester, with [the record](../../../audit/record/README.md)'s part `losses`, on the code of 1d072fcf. Another run of that part had not met it.

**How it showed.** A protected object left one cluster just as its claimant's cluster was killed. That one was put back, and gave up its shards. From then on posts were `UNKNOWN` with "the object is on its way between clusters", 28 letters waited in their senders, and the object's due time was not offered. A claim came 80 s after the wait for owners had ended. It got the last state, and the letters began to arrive at once.

**The likely cause, by reading.** Posts, letters and updates end a move by having its receiver collect the object. After a loss `Arrivals.install` refuses that, since the lost records may have had a later state. `Salvage` decides that question, and `Departures` calls it only for a claim. 0.4.1 has the same lines.

**The way out** is to activate the object once. Otherwise its letters return when their time is up.

**Not built:** let a collection that meets a loss go through `Salvage` too.

**Seen once, with no test.** Three scripts on real hosts aimed at the move, with a cut or with pauses, and in each the posts were taken with no claim. So either they missed the moment, or the cause takes more than is said here. In the record, claims also came while the owners were still being outwaited.

**A clue.** In that run a standby had been abandoned and added back, and that handover ended only as the snapshot was taken. After the give-up, 371 names that had never been made were `LOST`, though the command had named no such loss. The other run had no `LOST` at all, and the scripts abandoned nothing. So the give-up had probably written off an earlier list, and that is needed too.
