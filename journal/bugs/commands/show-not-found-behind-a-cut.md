# A cut-off cluster denied an object that a newer cluster had minted

**Found by** a tester of the commands, a model. `object show` said `NOT_FOUND`.

**Cause.** The id names its first seat. That seat was not in the host's configuration, so it was not asked, and no refusal was taken for an answer.

**Fix.** Absence needs that seat's own answer. A seat that the host does not know, or that joined during the look-up, makes it `UNAVAILABLE`. It costs nothing.

**Test.** `LookUpTest.anObjectOfAClusterThatThisOneHasNotHeardOfIsNotDenied`.
