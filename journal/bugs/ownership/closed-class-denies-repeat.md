# Closing a class denied the repeat of a claim or mint that was granted

**Found by** a model tester, on real hosts of 0.5.0. Both repeats were `INVALID`, while the session owned both objects. A caller that believed it left a minted escrow behind, with its items.

**Cause.** The gateway refused every claim of a closed class before any record was read.

**Fix.** Such a claim goes to its record, in a step that only repeats or refuses (`ObjectCalls.onlyRepeat`). Deleting the gateway's check would not do: the quick path, reservations and prefetches have no other, and a search would evict a distant owner before its refusal.

A model tester then showed what the gateway's check had also done. With one slow disk, 4 of 360 claims at the very host that had closed the class were granted by a primary that had yet to hear. So a gateway that knows says so on the claim that it passes on, and such a primary answers `UNAVAILABLE`. A call that goes straight to it is refused only once the change has reached it, which `--wait` waits for.

**Cost.** A refused claim now takes a turn and a confirmation. An open class pays one more look at the list of classes for each claim.

**What is left.** A repeated reservation is refused, which hides nothing, as its mint is too. An unknown mint whose session has ended cannot be deleted until the class is reopened, like any other object.

**Test.** `ClosedClassTest.theRepeatOfAClaimOrAMintGetsItsGrantWhileThatLasts`, and `aPrimaryThatHasYetToHear…`.
