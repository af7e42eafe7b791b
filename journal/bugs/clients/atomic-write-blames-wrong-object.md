# A refused atomic write named the wrong object

**Found by** a model tester, with the Java, C++ and C# clients of 0.5.0: 6 refusals of 6 had the wrong `part`. Nothing was saved wrongly, but a game that went by it logged the wrong player out.

**Cause.** The libraries send the largest object first, and passed on the host's index of that order. A refusal of their own, as for a released object, had no index at all.

**Fix.** `AtomicWrite` keeps the caller's order, and translates on the way out. The object to give up is still found by the order sent. It costs a copy of the list.

**Test.** The conformance case `blamesARefusedAtomicWriteOnTheObjectAtItsPlaceInTheCall`.
