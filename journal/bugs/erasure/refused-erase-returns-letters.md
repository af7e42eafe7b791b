# A refused erasure made an object's letters return at once

**Found by** a model tester, on real hosts, in [a fix for 0.4.1](letter-blocks-erasure.md).

**How it showed.** An erasure was refused as `WRONG_VERSION`. A letter that waited for a full inbox returned all the same, and so did one that was sent afterwards.

**Cause.** The courier was told to return letters before the delete was checked, and went on doing so while the object had any.

**Fix.** It is told only once nothing but letters holds the erasure up, and returns only those. It costs nothing.

**Test.** `LetterTest.anErasureAtTheWrongVersionReturnsNoLetter`.
