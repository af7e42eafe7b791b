# A planned retirement gave some owners 20 s to save, not a minute

**Found by** the tester of moves, a model.

**How it showed.** With no fault, saves of a `survive: cluster` object were refused 22 s after its cluster's retirement, while the session was still renewed.

**Cause.** Such an owner needs its cluster's standing, which nobody renews for a retired seat. Once that was outwaited, the heir took the object.

**Fix.** The retirement records whether the cluster answered. If it did, its owners keep their objects for 50 s past its last standing, and its heir and standbys wait
that much longer. Both sides work that out from the configuration. Granting still ends with the standing itself. The lease's `standing_ms` carries the longer time, so
released clients need no change.

| Not taken | Why |
|---|---|
| The heir renews a lease for the retired cluster | It would free the objects sooner if that cluster then died. But every primary of the heir must know when it ended, through changes of leader and of heir, and an owner's minute would depend on the heir |
| The heir holds back for as long as the holder answers | The owner could not tell when the heir had stopped hearing it |
| A weaker sentence in the runbook | It is a promise |

**What the first version broke.** A tester, a model, rebuilt the cluster within its minute while its lost hosts still renewed an owner. The rebuilt holder said that the
object was free, so [two servers believed that they had it](../recovery/rebuild-in-the-minute-two-owners.md). An heir now waits for a rebuilt holder as for a silent one. And [seed 195 waited the longer time](../recovery/abandoned-holder-is-outwaited.md) for a cluster that had been
abandoned, whose owners are known to have stopped; that wait is gone.

**Cost.** If a cluster goes dark just after it was retired alive, what it has yet to hand over waited 77 s from the retirement, and not 22, [until that was fixed](parting-wait-too-long.md). The minute needs
release 0.3.1 on every host, since an older heir would not wait. One flag for each retired seat.

**Tests.** `MinuteToSaveTest`. Its case with a rebuild also passes without the wait for a rebuilt holder; only a run on real hosts has shown that fault.
