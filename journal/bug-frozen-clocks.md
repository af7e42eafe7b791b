# A machine that is frozen with its clocks goes on trusting its lease

**Open.** Found by reading, as what two fixes left: those for [suspended machines](bug-K16-suspended-clock.md) and for [giving shards up](bug-give-up-relies-on-clocks.md). It has been shown only in the simulator.

**How it shows.** A game server that was frozen for 30 s says `isOwned()` beside the object's next owner. Hosts that were cut off and frozen for 80 s, after which their shards may have been given up, still grant an object.
Neither owner can read or save. A host off Linux takes a suspension in the same way.

**Cause.** Both rest on a lease, and a lease is read from a clock.

**Why the first cannot be fixed.** Take two runs: one with no freeze, and one with a freeze just before `isOwned()`. Memory and every clock are the same in both, and no message has come. The answer must be yes in the first.

**The second could be**, by having the voters countersign grants as they do saves. That was not tried. It would put them on the path of every activation, and an owner would still meet the first case.

**Cost.** None, as nothing was changed.

**Tests.** In `FrozenClocksTest` such an owner can neither read nor save. In `LostShardsTest` such hosts save nothing.
