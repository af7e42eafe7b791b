# A list showed one record through its holder, and another through its standbys

One cause made three bugs: a loss, and two ways to two owners. The code at fault is in 0.4.0 too, where it was not run.

## The loss

Found by a seed, 760935, which fails alike at c684bcc3. It was not tried on real hosts.

**How it showed.** After a disaster and many changes of membership, a `survive: cluster` object was `UNAVAILABLE` for good, as "on its way between clusters". Two seats pointed at each other, and the state was gone. Nothing said `LOST`.

**Cause.**

1. A cluster with one rack away sent the object to another, and went on carrying the state. The receiver granted it, which is allowed before a standby has it. Its only standby was the sender, which could not save.
2. The receiver was retired, with the sender as its heir. The sender was then rebuilt from the rack that had missed the move.
3. It verified its own record. The survey showed the receiver's copy, as a candidate that nobody had inherited. So it committed an inferred pointer, which carries nothing, in the place of its state.
4. The receiver's standby finished the receiver's list, having no copy. That is allowed, as the arrival was never committed. The receiver then dropped its record.
5. The receiver's seat was blank, and became a pointer back.

Had the heir taken the receiver's record before step 4, nothing would have been lost. In [a related bug](../standbys/pointer-outdates-its-object.md), the uncommitted copy was of the object's own seat, so an earlier list still had the state.

The seed says `--unchanged` although the configuration changed while the rack was away. That is not the cause: in the test the word is true. With `--keep-older` in its place, one run of an earlier form of the test kept the object.

## The two owners

A model's review of 76f23d58 found the first, on four seeds of four. A tester, a model, then repeated it on real hosts of 0.4.1, with 5 objects of 32.

1. The object moves from a to b. Before a standby has it, b goes dark, and is retired.
2. a is rebuilt from a host that missed the move. b's standbys show nothing, so a keeps the object.
3. b returns before its handover ends. Its heir takes b's copy too, and both are granted.

The second needs no rebuild, and was found by asking who else acts on a seat's silence. If a and one of its standbys give up the shard, `Salvage` hears nothing from b's standbys and marks the object `LOST`. A game starts it again, and b returns with the old one. It was shown in the simulator.

**The common cause.** An arrival is granted before a standby has it, so its record is `unconfirmed`. Such a record showed only while its holder answered. That is harmless while the sender still carries the state. After a loss, other seats decide by what the list shows, and its answer could change either way.

## What was tried

| Option | Outcome |
|---|---|
| In `Verification.verdict`, let the pointer carry the candidate's state if the later record is `HELD`, `unconfirmed`, and has the candidate's version and stamp. It has that record's generation, and is not marked as inferred | Built. Both tests and the seed passed, and nothing else was run. Not kept, for want of time to check it: a carried state is what `Salvage` and a second rebuild go on from, so a mistake would serve an old state. It also needs a minted id's trail and the fence of posts, and does nothing for a tombstone, or for the two owners |
| Have a candidate inherited before a verdict rests on it | Not built. Each seat's verification asks every other, so they would wait for each other |
| Ignore a candidate that is `unconfirmed` | Not built. A standby may have it all the same, and the object would then live twice |
| Have the heir commit "nothing here" when it reads the standbys | Not built. It costs a record for each id that is asked about. A rebuilt heir shows candidates uncommitted, so it would not help there |
| Verify every unconfirmed record against the other seats | Not built. It ends the two owners but not the loss, since the standbys can still finish the list without the record |
| **Take an unconfirmed record only if a standby has it**, once any cluster was rebuilt since the seat joined | A model's prototype on 76f23d58, of 69 lines. Its new tests, about 1,100 of `sim.objects` and 293 seeds with a disaster passed; 36 seeds reached the new branch. It missed the second way to two owners, and a standby that is written off between steps 2 and 3 |
| The same after any loss, and verify the record if a standby is gone | **Kept** |
| The same with no loss at all | Not built. The mark is cleared lazily, so after a restart many heads have it, and each would leave its parcel to go alone |

## The fix

`ListReader` takes a holder's unconfirmed record only if a standby has it. Otherwise it reads all standbys, as for a dark holder. That is safe: the change was never acknowledged, and the read seals them. The holder first offers the change again, which settles the usual case, where only the note of its confirmation was lost. It offers it to its last list: the first fix used the change's own, whose standby may have been rebuilt, and seed 960203 then waited over a minute.

**If a standby is gone**, and no other has the change, two runs look alike. In one that standby confirmed an acknowledged write. In the other the record was passed over before the standby went. So the record is a candidate, and gives way only if the object has gone on elsewhere.

- A first guess was that a later generation would show that. It does for a name that has moved on to the sender's new seat. But a kept tombstone stays at generation g, and the creation at the receiver is at g + 2. So any seat that holds the name beyond doubt is a rival, whatever its generation.
- An unverified candidate below it is no rival, or each would give way to the other.
- The first fix forgot that a rival can vanish. A tester, a model, deleted the kept minted objects on real hosts; 30 s later their tombstones were forgotten, and 7 of 13 came back with the receiver. So after a loss no minted id is forgotten while an earlier holder of its class has standbys and an unfinished list. Tombstones pile up for that long.
- A verdict now lapses with its era. Otherwise one that was heard before the standby went could be committed after the record had been let in.

**What is left**, from reading: if the seat that kept the object then loses it too, nothing shows that the record was passed over, and it is served where `LOST` would be right. That takes a rebuild, a dark receiver, and three more clusters' losses in between. Since 0.5.1 such a record [waits for the word](unconfirmed-is-let-in.md).

**Cost.** Nothing on the request path, and nothing in a group that has lost nothing since the seat joined. Otherwise an unconfirmed record is handed over alone, with one more trip. It may wait for its holder's standing, or for a dark standby. An heir of 0.4.1 keeps the bugs.

**Tests.** `UncopiedArrivalTest` has all three stories, for names, minted ids and tombstones, and the acknowledged write that only a lost standby had. Each fails with its rule taken out. The tester's drills pass on real hosts, with and without an abandoned standby. [Seeded runs](../../disasters-beside-outages.md) now combine these faults.
