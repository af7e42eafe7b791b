# Records that were sent to an heir were written off with it

**Found by** the journal, which admitted it. A tester, a model, showed that the argument against a fix held only for records that are being claimed.

**How it showed.** A retired cluster sent a parcel, and its heir was destroyed before the parcel arrived. After the heir's
abandonment those objects were `LOST`, though the sender's copies were whole.

**Cause.** The sender noted a record as read when it sent it, and a later heir must assume that a record which was read has been changed.

**Fix.** A parcel only lends an only copy, and the heir tells the sender before it first uses one (`Lending`). So a record is kept whether it arrived or not, as long as it was not used.
Two more notes keep the heir from depending on the sender. The sender notes that a shard is swept before it reports that, and the heir notes at a third cluster that it could not reach the sender.
A new era begins the sender's sweep again, since what the lost heir took must be offered to the next.

**The same mistake elsewhere.** An heir that gave up one damaged record was still asked for it, said that it had none, and was then taken never to have had it. The sender's older state was served.

**What no fix can save.** Take two runs. In one the heir asks for a record and dies before the answer comes. In the other it gets the answer, saves a write, and dies. Every cluster that is left has seen the same.
The same holds for the word that the heir need no longer tell, without which the sender could never be switched off. Lists with standbys are not lent: their heir is lost only together with a standby.

| Also considered | Why it is no fix |
|---|---|
| Send nothing unasked | The answer to the heir's recall is lost in the same way |
| Trust what was never acknowledged as arrived | It serves "sword" after "shield" was saved |
| The heir keeps a parcel aside until the sender has noted its arrival | As many records are written off, a round trip later |
| The heir tells only the sender | What a dark sender has handed over would be stranded again |

**Cost.** While a handover lasts, the first claim on a record that has arrived takes a round trip to the retired cluster and two more commits. If the sender and the witness are both dark,
and the heir's shard has not yet reached either, that claim is refused until one returns or the witness is retired. Two fields in a head and two in a mark, once every host runs 0.3.1.

**Tests.** `LostHeirTest`. It replaces `OpenLossesTest.aRecordWhoseHeirChangedItUnheardIsNotServedOlder`, in which an heir that nobody hears changed a record. That heir is now refused, and five other cases have it make the change.
