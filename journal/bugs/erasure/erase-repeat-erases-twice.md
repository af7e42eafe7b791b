# A repeated erasure can erase the name's next object

**Fixed.** It lost acknowledged saves. **Found by** a tester, a model, on one cluster of four real hosts with the default settings: 4 of 16 names, those whose primary died, in three runs of three.

1. `…/erase` succeeds, and its answer is lost.
2. Another game makes the name anew, saves and releases.
3. The shard's primary is killed.
4. The first caller repeats its call under the same `request`. The new primary refuses it as a possible late copy, and gives a position to repeat it with. The caller does so, as it must, and the new object is erased.

Without step 3 the repeat is `STALE_EPOCH`, 16 times of 16.

**Cause.** A claim that is dated anew says that its session has not ended it. That is true of a grant, which only its session ends. But [an erasure](../../erasing-in-one-call.md) ends itself. By reading, a caller that dates each attempt by its latest renewal meets no refusal at all, and `history erase` does so.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Keep the last erasure's session and request with its mark | A second round of erasing and creating overwrites them, and the first erasure's repeat gets through |
| Never date an erasure anew | Safe. But a busy primary forgets within minutes, so a game's session could seldom erase anything |
| The caller names the mark that it expects | It needs a new field in every client and a way to read marks. And a loss sets the mark back to zero |
| Store each erasure in its session's mark, as withdrawals are | That list is bounded, and is not written on a full disk, which is when erasing is needed |
| **An erasure that the primary cannot vouch for is judged by the record** | Chosen |

## The fix

A primary remembers every claim that has ended since some position of the controller's log. If the session was opened after that, a repeat is recognised as before. Otherwise the erasure is served only where the record shows that it cannot be a repeat, or that a repeat does no harm:

- the name has never been erased or lost. Every erasure raises the name's mark, and the mark goes into each later object, through moves and handovers;
- the record is itself the tombstone of an erasure;
- or the record is the grant of this very claim.

Anything else is `STALE_EPOCH`, with the way out: a new session, or a delete with `erase`, which names its epoch. The test is made in the turn that would grant the claim. The holder in another cluster makes it too, so that the later object's owner is not evicted for nothing.

A loss takes the mark with it. So an object that begins a name again after a loss says so in its stamp, and counts as marked. And a primary whose own seat has lost records of the name vouches for no session from before that. No test covers this last clause.

**The cost** is a needless refusal, when an old session erases a name for the second time. `history erase` opens a session for each name, and meets it only after a failover in mid-call.

**A wrong guess.** Reading the mark once, before the claim, seemed enough. But an object can be made between that read and the grant.

**Tests.** `EraseCallTest`: after a failover, a move, two rounds, a handover and an abandonment. Eight cases failed before the fix.
