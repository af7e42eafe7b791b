# `Live.save` denied a change that was saved

A model tester dropped a game server's incoming packets while its players got letters. For 17 of 20 players `save` failed as `SESSION_EXPIRED`, though the change was stored.

**Cause.** The save that consumes a letter carries the game's changes, and nobody hears how it ends. The game's own save passed on a later refusal.
It takes no `UNKNOWN`: the letter's save may succeed, and the next be refused.

**Fix.** `Copy` counts the game's changes that may be stored, and those that it was told are. While they differ, `save`, `close` and `onUnsaved` report any failure as `UNKNOWN`.
The first fix did not count a last save that ended `UNKNOWN`, as a model tester saw. It also made an oversized state `UNKNOWN` for ever, as another did, so an owner now hears such verdicts as they are.
A review proposed leaving all settling to `Holding`. But `Copy` must know which letters a write consumed before it builds the next, so it still repeats its own.

**Cost.** On a lost object such a save stays `UNKNOWN`, so a loop of repeats must check `isOwned`.

**Tests.** `LiveTest.aChangeThatALettersUnknownSaveCarriedIsNotDenied`, `aChangeThatAnUnknownLastSaveCarriedIsNotDenied` and `aSaveIsRefusedOnlyIfNoChangeSinceTheLastOneIsSaved`.
