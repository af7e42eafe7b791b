# Long after a rebuild that lost nothing, one dark cluster stopped new names everywhere

**Found by** a model tester, on real hosts of 0.5.0.

**How it showed.** A lone cluster was rebuilt, and two more were added. When the first went dark, the others could create no name.

**Cause.** A rebuild writes off the directory slots that have no other keeper, and a write-off never ends. So each new name was looked for at every seat from before it, though the rebuild's handover had entered all their names again.

**Fix.** A seat need not answer if that handover has ended and it has lost nothing. If no seat is left to ask, there is no survey. Ending the whole doubt would be unsafe: no sweep enters a lost name, which would pass for new.

**What is left.** Only a rebuild's handover enters names. If a slot is written off by several clusters' losses, the seats that were not rebuilt by the last of them must still answer for each of its new names.

**Tests.** `OldRebuildTest`.
