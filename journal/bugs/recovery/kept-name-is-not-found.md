# After `--keep-older` in a group of one, a saved name was `NOT_FOUND`

**Found by** a tester, a model, on real hosts. The manual admitted the case. Fixed in 0.4.0.

**How it showed.** One host of three was off while its class went to two replicas and a new name was saved. The other two were destroyed, the third was rebuilt, and the operator kept its older copies.
The name was `NOT_FOUND`, and `create` started it empty with no word of a loss.

**Cause.** A rebuild gives up the directory, and in a group of one nobody else has the entry. `LostEntries` then asks whether any seat may have lost the name. It counted write-offs, but left kept copies out on purpose,
so that new names could still be made. Every lone cluster whose survivors had restarted needed `--keep-older`, so the other choice looked too dear.

**Fix.** A kept class counts there too, and in a backup's ranges. The rule that began such names in a new era is deleted, since `acceptLoss` does that.
A rebuild with `--unchanged` keeps nothing where the survivors have every write, so only one that may really have lost a creation pays.

| Not taken | Why |
|---|---|
| Ask the survivors' directory | It missed the creation as their shards did |
| Take `--keep-older` as consent | The operator gives it, but the game gets the false answer, and may hand out a new player's items again |

**Cost.** In a group of one, every new name of a kept class is `LOST` for good until a claim says `acceptLoss`, and an import skips it. That also holds for a class that was kept before the upgrade.

No rule can spare them: the survivors hold the same bytes whether or not the lost hosts created a given name. A new class is free of the doubt, as real hosts showed after an export and an import. But it says `NOT_FOUND` of a lost name too.

**Tests.** `RebuildTest.aNameThatTheKeptCopiesLackIsLostAndRepeatsNoEpoch` and `norIsItNewToAnImportOrInAnotherGroup`. Both failed before. The test that they replace had to clear the history to pass the checker.
