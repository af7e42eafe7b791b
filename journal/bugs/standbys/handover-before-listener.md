# A handover came before its listener, and the game never heard

A model tester logged players in twice, 0.1 s apart. Up to 53 of 200 were released with no listener run.

**Cause.** `Live` answers a take from its constructor on, and `onHandover` and `onUnsaved` told only of what came later.

**Fix.** Both tell at once of what has happened, as `onLost` does. Taking the listeners in `open` would not help existing games, and waiting for one would cost the last save of games that set none.
A failed last save is also reported when the handover's listener has thrown. There is no cost.

**Test.** `LiveTest.listenersThatAreSetAfterTheHandoverStillHearOfIt`.
