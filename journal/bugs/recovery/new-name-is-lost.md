# After some write-offs even a new name is `LOST` (open)

**Found by** the docs, which admitted it.

**How it shows.** A name's part of the directory is written off, and so is a seat that could have had it. Creating it is then `LOST` until a claim says `acceptLoss`.

**Why it cannot be fixed.** Take two runs, in one of which the name was created and saved before the loss. Its entry and its record were its only traces, so all that is
left is the same. Calling it new would hand that player an empty inventory with no word. A third record of names would only move the case to the loss of all three.

**Test.** `OpenLossesTest.aNewNameNeedsAcceptLoss…`. The other run is `GoneKeepersTest.aNameWhoseEntryAndHomeAreBothGoneIsLostAndNotNew`.
