# After some write-offs even a new name is `LOST` (open)

**Found by** the docs, which admitted it.

**How it shows.** A name's part of the directory is written off, and so is a seat that could have had it. Creating it is then `LOST` until a claim says `acceptLoss`.

**Why it cannot be fixed.** Take two runs, in one of which the name was created and saved before the loss. Its entry and its record were its only traces, so all that is
left is the same. Calling it new would hand that player an empty inventory with no word. A third record of names would only move the case to the loss of all three.

**Test.** `OpenLossesTest.aNewNameNeedsAcceptLoss…`. The other run is `GoneKeepersTest.aNameWhoseEntryAndHomeAreBothGoneIsLostAndNotNew`.

**Ways to narrow it,** looked at for 0.5.1. A backup or the archive lists only the names of its own day, so a name that is in neither may still have been made afterwards. Neither turns `LOST` into new. A needless write-off can be avoided, as [after a put-back](put-back-loses-new-names.md).
