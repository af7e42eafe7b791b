# Some senders of a handover nearly stopped

**Found by** a run on 30 machines, before any release had the rule. One sender sent 5 parcels a second for 90 s, and another 250.

**Cause.** [The window](../../cheaper-moves.md#the-window) rose and fell by fixed amounts. Full receivers made half of the answers late whatever was sent, so it had no width to return to.

**Fix.** It rises most while it is narrow.

**Cost.** More parcels wait at a receiver that is really full.

**Test.** `PaceTest.stepsThatAreLateWhateverItSendsDoNotCloseTheWindow`. That run was not repeated.
