# Two unconfirmed candidates gave way to each other

**Found by** seed 1023650 at 49efd558, in [the sweeps of disasters](../../disasters-beside-outages.md). Claims of a deleted minted id went round two seats until their time was up.

**Cause.** [An unconfirmed candidate](uncopied-arrival-is-lost.md) gives way to any other of its generation. Two that were judged at once each committed a pointer to the other.

The seed's pair were tombstones. A script then showed a live pair, which lost an acknowledged write: a receiver's creation is passed over, the rebuilt sender creates the name at the same generation, and the standby that confirmed that is lost too.

| Option | Outcome |
|---|---|
| A survey says which candidates are unconfirmed, and of two such the lower seat wins | Not built. That kind is not stable. A standby that was silent at one reading may confirm the record at the next, and it is then inherited with no verdict: two owners |
| Neither of two tombstones gives way | Not built. Each could be created upon, and it does nothing for the live pair |
| **Rank the candidates. An unconfirmed one first asks each that it outranks for its verdict** | Kept. It goes by what that seat has committed, whichever kind it turned out to be. The ranking is total, so no two wait for each other. No message changes |

The same wait replaces an assumption: that a lower candidate "will give way", which it need not if it is confirmed meanwhile.

**Who wins matters.** The seat's number alone would drop the acknowledged write in half of the cases. The first ranking went by the heads' grants and versions, and [still lost letters and updates](letter-ties-with-arrival.md).

**Tests.** In `UncopiedArrivalTest`, `twoUnconfirmedTombstones…` and `ofTwoUnconfirmedRecords…`. Both ended `UNAVAILABLE` before the fix.
