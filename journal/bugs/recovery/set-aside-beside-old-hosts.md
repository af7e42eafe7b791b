# Three gaps in the states that are set aside

**Found by** a model tester, on real hosts.

## An heir of 0.5.0 emptied them

It keeps a head's unknown field, but takes a body along only if that is an object's. `object rivals` then exported an empty state.

**Fix.** Nothing is set aside until every joined cluster runs 0.5.1, after which no older one can be added. Until then the record stays whole where it is, its handover waits, and `status` names the clusters to upgrade.

| Not taken | Why |
|---|---|
| Refuse an older heir's recall, which was the first fix | A parcel still took it there, and that cluster's own rebuild emptied it |
| Wait for the whole group, as other gates do | A stranded cluster of 0.5.0 would keep that shut until it is abandoned, and can inherit nothing |

**Cost.** In mid-upgrade, an object whose trail leads through such a record is `UNAVAILABLE`.

**Test.** `SetAsideTest.nothingIsSetAsideWhile…`.

## That of a deleted minted id could not be erased

An erasure that found no object left no mark, and the state goes only by the directory's mark. Dropping it at the deletion instead would lose it a minute after an escrow ends.

**Fix.** Such an erasure marks the directory too, and still answers `NOT_FOUND`. But an id with no object may have yet to be minted, and the mark would count against that object. So its first home must say that the id is *spent*: it has been minted, its number has been passed, or its session has ended (`Mints.isSpent`). The claim is then made again, since the mint may have come in between.

**Cost.** Three more rounds, and a directory entry, for each erasure of a minted id that is gone. It is `UNKNOWN` while the first home or most keepers are dark.

**Open: `restore-revives-gone-mint`.** A model tester saw a restore bring such an object back, as it always has: it asks the directory only in a class that has had a loss. The fix is to ask for each minted id that has no live record, in the dry run too. It was not tried for want of time. `EraseCallTest.aMintedObjectThatWasDeleted…` is expected to fail.

**Tests.** `SetAsideTest.aStateThatWasSetAsideGoesOnceItsForgottenMint…` and `EraseCallTest.aMintedIdWithNoObjectIsMarked…`.

## A restore dropped that of a minted id, in silence

A restore starts a minted id afresh, and removes its pointers.

**Fix.** The plan lists such ids, if the group has ever been rebuilt, and the restore needs `--force`. Keeping the pointers was not taken: at a first home a restore needs the record for a tombstone, and a leftover pointer to a seat with a loss can turn `NOT_FOUND` into `LOST`.

**Cost.** In such a group the plan reads every head of the classes that it touches.

**Test.** `SetAsideTest.aMintedIdsStateThatWasSetAsideIsListed…` has the listing. The command's refusal was seen on real hosts, and has no test, as only 0.5.0 or a bug readily sets a state aside.
