# An acknowledged letter or update lost to an arrival that was passed over

**Found by** a model's reading of [the ranking of candidates](seats-point-at-each-other.md), and then by a script in the simulator. 

**How it showed.** A protected object is prefetched from a to b, and no standby gets the arrival. b goes dark and is retired. a is rebuilt from a host that missed the move, and keeps the object, which takes a letter. Then both lists lose their standby, and b returns. The letter was gone if b had the higher seat. The script found more than the reading had: an `update` was lost with either order of seats.

**Cause.** The move and the inheritance each add one to the generation, so the two records tied, and the ranking guessed from their heads which had gone on. A letter changes no head. An update makes a grant, and the ranking took a record with no grant for the heir's. An arrival that an heir had taken unconfirmed was a generation ahead, and beat the letter with no tie.

| Option | Outcome |
|---|---|
| An heir's record beats a first holder's, by its list | Not built. The arrival may have been inherited too, and the kept object have moved to a new seat |
| Mark a head that follows a confirmed change | Not built. It is a new stored field on every write's path, and each move must carry it |
| Give every kept record the generation of the rebuild's era | Not built. The checker and the archive take a new era for a loss, which is why [the first design](recover-two-owners.md) dropped it |
| **Raise a kept record by more than the arrival can have gained** | Kept. No format changes, and whatever follows the record inherits its rank |

**Why that is enough.** Each change waits until the last is confirmed, so a record that was passed over took none. It gained one generation by the move, one if it was created, and one at each heir. A seat is retired only once, so `2 + seats` for each rebuild is more. The step also outranks the grants that an earlier rebuild forgot, which had a rule of their own. The reverse cannot happen: an arrival is let in only once the seats that it outranks have committed pointers to it.

**A record that 0.4.1 kept** still ties, and no field of the two heads tells a letter from an arrival. The configuration does. An arrival is passed over only once its holder is retired, so the holder that has changed the object since was retired later. That replaces the three guesses from the heads. With the step taken out, as in 0.4.1, every story passes by this rule alone.

**What is left.** If 0.4.1 kept the record, and an heir had taken the arrival and then gone dark before a standby had its copy, the arrival is a generation ahead and wins. The simulator shows that with the step taken out; it cannot run 0.4.1's own verdict, so no test is expected to fail. Ranking by retirement first was not built: a third seat may by then have inferred a pointer at the arrival's generation, which would outdate the kept record. It takes a rebuild under 0.4.1, two retirements with uncopied changes, and the loss of two standbys. In 0.4.1 itself the same start gives [two owners](uncopied-arrival-is-lost.md), with no standby lost.

**Tests.** `UncopiedArrivalTest.ofTwoUnconfirmedRecords…`. The letter with b in the higher seat, and the update in both orders, failed before the fix. `anArrivalThatWasInherited…` loses its letter without the step. Its first form passed either way, as the heir had collected the object from the sender before the rebuild. A tester, a model, staged the tie on real hosts: 4 posts of 5 were lost before the fix, and none after.
