# Waits that were withdrawn kept a free object from everyone

**Found by** the clients tester, a model, on real hosts and with no fault. A game server in another cluster timed its `wait` out each second and asked again. After the owner's release nobody was granted the object for as long as that went on. Release 0.3.0 granted it.

**Cause.** The holder does not hear of a withdrawal, and keeps a distant claimant's place for up to 2.5 s. Each new claim waited behind the place of the last, was withdrawn, and left a place of its own.
[The same trap](../overload/staying-take-starves.md) had been seen, but only for takes.

**Fix.** A place is kept only for a claimant that has met an owner, which all in a line have once its first has. A free object thus gains no new kept places.

**Not taken.** Passing the withdrawal on to the holder would be quicker, but that message can be lost, and a claimant that dies sends none.

**Cost.** None. A withdrawn claim from afar can still hold a free object up for 2.5 s.

**Test.** `RemoteClaimsTest.waitsThatKeepBeingWithdrawnDoNotLockAFreeObject`, which failed before.
A withdrawn `fail` claim had gone on polling behind a kept place, and the same change ends it: `aWithdrawnFailStopsWaitingBehindAKeptPlace`.
