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

**Tests.** `UncopiedArrivalTest.ofTwoUnconfirmedRecords…`. The letter with b in the higher seat, and the update in both orders, failed before the fix. `anArrivalThatWasInherited…` lost its letter without the step, until the rule below. Its first form passed either way, as the heir had collected the object from the sender before the rebuild. A tester, a model, staged the tie on real hosts: 4 posts of 5 were lost before the fix, and none after.

## An inherited arrival is ahead of what 0.4.1 kept

The rules of this part were [replaced by a refusal](unconfirmed-is-let-in.md) in 0.5.1.

This was the known issue `kept-by-0.4.1`. An heir had taken the arrival, and gone dark before a standby had its copy. That record is a generation above the kept one, so the tie's rule never applied.
`KeptByOlderReleaseTest` lowers the kept record and its copies to the generation that 0.4.1 gave them. It showed four ways to the loss, of which only the first was listed:

| Once the arrival's standby is lost and its holder is back | Before the fix |
|---|---|
| The kept record's standby is lost too | An update and a letter were gone |
| Its cluster is rebuilt again, with no second standby lost | An update was gone |
| The same in mid-move, so that the kept state lies in a pointer | An update was gone. The first form of the fix missed this |
| A third seat is rebuilt, and infers a pointer at the arrival's generation. The arrival gives way, and the kept record's cluster is rebuilt later | The pointer outdated the record, and the object was `UNAVAILABLE` with its state dropped |

| Option | Outcome |
|---|---|
| Raise such records after the upgrade | Not built. Nothing marks them, they may have moved since, and their holder may be retired already |
| Rank by retirement first | Wrong. A rebuilt sender that forgot a move is often retired after its receiver, and would win with an old state |
| Rank an heir's record a generation lower | Wrong. An heir that collects a carried state gains none, and can take an update there |
| Refuse where the two rankings differ | Not built. It would also refuse where the later record is the object, and no command lets that one win |
| Have the kept record ignore pointers that lead nowhere | Not built. It fails if the arrival's holder is abandoned after the pointer is made |
| **Leave out an arrival that the configuration shows to be passed over, and infer no pointer at its generation** | Kept, in `Ranking`. No format or message changes, and the order of waiting is as it was |

**Why it is safe.** A candidate leaves another out if that one is unconfirmed with a standby lost, its holder was retired first, and no rebuild since can have forgotten a move to its seat.
Two records of one object are related in one of three ways. The object went from this one to the other, which the last condition excludes. Or this one was passed over for the other, whose holder would then have been retired later.
Or the other was passed over. It then has no standby, so it is never inherited without a verdict, and that awaits this one's and finds a rival.

A pointer counts as the object if its receiver has lost nothing, was never rebuilt, and lacks what it carries. An unconfirmed candidate awaits its verdict and gives way to it, whatever the generations.
**That was wrong at first.** It took any answer that is no candidate for verified, but a rebuilt seat shows a blank as it lies. A true record then gave way to an old carried state, with no 0.4.1 involved. A story that was meant to fail passed, which gave it away; 119 disaster seeds had not.

A pointer to a record that may have been passed over takes the generation at which the object left the pointer's seat. That is what the seat would have had without its rebuild, and it is never above the kept record. Every seat must answer for it, since a silent one may still carry a state.

**What is left.** `orIfBothEnds…` shows the second and is expected to fail; the rest is from reading. Each needs all of the start: a rebuild under 0.4.1, an uncopied arrival, its uncopied inheritance, the loss of their standby, and their holder's return. The arrival then still wins if one of these is also so:

- The kept record's seat has lost records, or is rebuilt again from hosts that missed the receiver's retirement or lacked whole shards. The object may then really have gone to the receiver, and the records look alike.
- The kept object is in mid-move to a seat that is rebuilt or has lost records. Or it makes a whole move between two answers of the arrival's survey, and then both live on.
- A class heir took the place of either holder, for which no version is on record, and the order cannot be told otherwise.

**Tests.** The four stories failed before the fix, and each rule has a planted bug. `butASenderThatForgot…` guards the other side. The story with a deletion passed before too, since the claim's move makes it a tie.
A tester, a model, staged the first story on real hosts with release 0.4.1: 5 posts of 5 were lost before the fix, and none of 20 posts and writes after.
