# Restoring one player made him LOST

**Found by** a model tester. The cut had met him in an atomic write of three.

**Cause.** His part was restored as sure, and the live decider had forgotten the ticket.

**Fix.** `Settlement` finishes the transfers of all the saved lines before any is left out or loaded. A part is applied
only if the decider's line has the decision, and a letter goes only into its booking. Applying every sure part was
rejected, since another part may not be sure yet. A backup with envelopes is read once more.

**Test.** `SavedTransfersTest.anObjectThatIsRestoredAloneHasItsPartAndItsLetter`.
