# An acknowledged letter or update lost to an arrival that was passed over

**Found by** a model's reading of [the ranking of candidates](seats-point-at-each-other.md), and then by a script in the simulator. It was not tried on real hosts.

**How it showed.** A protected object is prefetched from a to b, and no standby gets the arrival. b goes dark and is retired. a is rebuilt from a host that missed the move, and keeps the object, which takes a letter. Then both lists lose their standby, and b returns. The letter was gone if b had the higher seat. The script found more than the reading had: an `update` was lost with either order of seats.

**Cause.** The move and the inheritance each add one to the generation, so the two records tied, and the ranking guessed from their heads which had gone on. A letter changes no head. An update makes a grant, and the ranking took a record with no grant for the heir's. From reading, an arrival that an heir had taken unconfirmed was a generation ahead, and beat any change.

| Option | Outcome |
|---|---|
| An heir's record beats a first holder's, by its list | Not built. The arrival may have been inherited too, and the kept object have moved to a new seat |
| Mark a head that follows a confirmed change | Not built. It is a new stored field on every write's path, and each move must carry it |
| Give every kept record the generation of the rebuild's era | Not built. The checker and the archive take a new era for a loss, which is why [the first design](recover-two-owners.md) dropped it |
| **Raise a kept record by more than the arrival can have gained** | Kept. No format changes, and whatever follows the record inherits its rank |

**Why that is enough.** Each change waits until the last is confirmed, so a record that was passed over took none. It gained one generation by the move, one if it was created, and one at each heir. A seat is retired only once, so `2 + seats` for each rebuild is more. The step also outranks the grants that an earlier rebuild forgot, which had a rule of their own. The reverse cannot happen: an arrival is let in only once the seats that it outranks have committed pointers to it.

**What is left.** A record that release 0.4.1 kept still ties. Deletions and versions then decide, now before grants, so only a letter can lose there.

**Tests.** `UncopiedArrivalTest.ofTwoUnconfirmedRecords…`. The letter with b in the higher seat, and the update in both orders, failed before the fix.
