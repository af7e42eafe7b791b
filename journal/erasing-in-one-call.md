# An erasure is a claim, and ends once the directory knows

## The problem

`history erase` was a game server like any other: it took the object with `create`, read its mark, and deleted it. Three known bugs came of that and of what followed it.

| Bug | Cause |
|---|---|
| [A stopped erasure left an empty object](bugs/erasure/erase-makes-empty-object.md) | An absent name needs a tombstone, and only a created object could get one |
| [A restore revived an erased object](bugs/erasure/erased-returns-after-abandon.md) | The erasure was acknowledged while only its own cluster knew of it |
| [A restore left namesakes out unnamed](bugs/recovery/unread-marks-misjudge.md) | Marks could not be read while the group was closed |

A model's design, from reading 76f23d58, proposed one new call for these and for [a cancelled mint that stays](bugs/clients/late-cancel-leaves-mint.md): `remove(id, erase, if_epoch)`, with no hold and one commit.

## Options

None but the last was built, so there are no timings to compare.

| Option | Outcome |
|---|---|
| A step that is sent to the object, as a post is | It needs no session and moves nothing. But it has no place in the object's line, so an owner that lets go hands it to the next waiter, for ever. It would also need its own ways to settle a first home and to accept a loss |
| A claim that commits the tombstone in place of every grant | Letters and open tickets must settle first, which can take as long as a receiver is away, and others would be granted the object meanwhile. It also puts envelopes into the path of every grant |
| `if_epoch`, for clients that undo a mint | A client whose mint went unanswered never learned the epoch. And three clients would have kept their old way beside it, for hosts of 0.4.1 |
| **A claim with `erase`** | Chosen. Where it would create an object it commits a tombstone. Where there is one it is granted, and its host deletes it at once |

So only an absent or lost object is erased in one commit, and that is the case that needed it: between a grant and its delete, an existing object is merely owned. The line, eviction, the search, repeats and withdrawal are the claim's own. `Erasures` is the rest.

## How many keepers must know

The design asked for one keeper outside the cluster. But a slot changes hands by a majority, and a restore reads by one, so a mark on one keeper of five could be left behind at the next retirement. It is a majority instead, which includes another cluster whenever the slot has two. It costs one round trip to the nearest majority, as a new name does.

A cluster that is cut off can still delete, but its erasures stay `UNKNOWN`. No rule can do better: to the others, a run in which it erased behind the cut and a run in which it did not are the same. The tombstone goes on telling the keepers by itself.

A minted id's tombstone could never be claimed, so nobody but its last owner could have repeated an `UNKNOWN` erasure. One that is already erased can now be claimed for that. One that was only deleted stays `NOT_FOUND`, as it may be half forgotten.

## Wrong guesses

- **That a claim's guard against late copies was enough.** A claim with no `position` is served even if the primary cannot tell that it has ended, since a stray grant is harmless. A tester, a model, sent a copy of a finished erasure after a rolling restart, and it erased the name's next object, 16 times of 16. An undated erasure is now dated at its session's opening, and refused if that is too early.
- **That the archive needs the erased object's own mark.** A repeat cannot know it. One less than the tombstone's covers the same objects, and is what a second run of the command had always listed.

## What is left

A repeat under a new position [erased the next object](bugs/erasure/erase-repeat-erases-twice.md), and no longer does. A caller that repeats an `UNKNOWN` erasure from a new session may still erase an object that was made under that name meanwhile. It has asked for that, and has yet to be told that the first try worked.

## Cost

Other claims and deletes test one more flag. `history erase` makes three calls for an object in place of five, and waits for the trip above. It needs 0.5.0 on every host.

**Tests.** `EraseCallTest` and `ErasedMintTest` in the simulator, and `ErasureTest` and `NamesakesTest` on real hosts.
