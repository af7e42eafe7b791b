# An import dropped letters that its file had

**Found by** a model tester. It exited 0 with swords in no inbox.

**Cause.** A sender's courier ran before the receiver was loaded, and took it for gone.

**Fix.** `Settlement` finishes the transfers of all the saved lines before any is left out or loaded. A part is applied
only if the decider's line has the decision, and a letter goes only into its booking. Applying every sure part was
rejected, since another part may not be sure yet. The other side may be in the same file, in the same backup, or in a
file that `--with` names. Otherwise the import refuses, unless it is forced. Files with open tickets are read once more.

**Test.** `SavedTransfersTest.aLoneFileNeedsTheOneWithTheOtherSide`.
