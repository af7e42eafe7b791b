# A rebuild believed `--unchanged` from a survivor that knew better

**Found by** a model tester, once, on real hosts. The simulator repeats it.

**How it showed.** A rebuild's only survivor had had its device rolled back, with no reboot. The operator said `--unchanged`, and the older states were served.

**Cause.** The machine's memory showed that the logs were shorter than what had been synced. But a rebuild confirmed each survivor's disk as it fenced it, and asked the operator instead.

**Fix.** Such a survivor reports every class as unsure, as a damaged one does for its own. Those stay closed whatever the word, until `--keep-older` or a give-up. The fence leaves the finding in the machine's memory, since a rebuild may be broken off and begun again.

**A wrong turn.** At first nothing cleared the finding after a founding. A new folder whose lock file had an old one's inode was then taken for a put-back at its first restart. `PutBackTest` showed that on real hosts. The first lease now clears it.

**Test.** `PutBackSurvivorTest`.
