# Records that were sent to an heir are written off with it (open)

**Found by** the journal, which admitted it.

**How it shows.** A retired cluster sends a parcel, and its heir is destroyed before the parcel arrives. After the heir's
abandonment those objects are `LOST`, though the sender's copies are whole.

**Why it cannot be fixed whole.** Take two runs. In one the heir dies just before the parcel comes. In the other it takes the parcel,
grants an object, saves a write, and dies with its answer lost. Every cluster that is left has seen the same. Believing the copy
would, in the second run, hand out an older state as if nothing had happened. More rounds only move the last message that may be
lost. The loss is bounded: once a parcel goes unanswered, only empty ones follow.

| Also considered | Why it is no fix |
|---|---|
| Send nothing unasked | The answer to the heir's recall is lost in the same way |
| Trust what was never acknowledged as arrived | That is the second run: it serves "sword" after "shield" was saved |
| The heir keeps a parcel aside until the sender has noted its arrival | The word that it has is then the message that is lost. As many records are written off, a round trip later |
| The heir asks the sender before it first changes a record | Fewer are written off, but not those being asked for. And what a dark sender has handed over would be stranded again |

So the two runs prove it only for records that are being claimed. A tester, a model, pointed out that the heir could note its first change of a record with any other cluster,
which would save the rest and strand nothing. That was not built.

**Tests.** `OpenLossesTest` has both runs: `aRecordThatNeverReachedItsHeirOutlivesIt`, expected to fail, and `aRecordWhoseHeirChangedItUnheardIsNotServedOlder`.
