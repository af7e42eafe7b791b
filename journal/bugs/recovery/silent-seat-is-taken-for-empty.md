# A rebuilt cluster took a silent seat for empty, and objects got two owners

**Found by** model testers on real hosts of 0.5.0, in five scripts. Two came from an exhaustive model.

| Script | How it showed |
|---|---|
| `gather-forgets-stranded` | A gathering beside a stranded cluster served an older state. When that returned, two owners saved |
| `put-back-forgets-stranded` | The same after a put-back by the runbook |
| `later-seat-is-not-awaited` | The same with nothing retired: two put-backs, and a cluster that joined between them and was cut off for seconds |
| `gather-forgets-given-up` | An older state with nobody's word, after a give-up elsewhere |
| `rebuild-waits-for-stranded` | A rebuild that lost nothing refused every `survive: rack` object, and `status` did not say why |

**Cause.** A verdict ignored a seat that had ended before the version which the rebuilt controller knew, or had joined after the rebuild. A controller can be newer than its shards, and an object can reach a later seat by way of one that loses its pointer. The last script is the same number erring the other way.

**Fix and cost.** See [one invariant for recovery](../../one-invariant-for-recovery.md).

**Tests.** `StrandedBesideARebuildTest` for the first line of defence, and `SetAsideTest` for the second.
