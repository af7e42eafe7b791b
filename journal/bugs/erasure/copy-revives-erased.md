# `--revive-erased` for a missing archive revived this group's erasures

**Found by** a model tester, on real hosts, in [the fix for namesakes](../backups/restore-buries-namesake.md). It was never released.

**How it showed.** A second group was made from a backup, and a game then erased Ann in the first. The second's later backup needed `--revive-erased`, as that group had no archive. The restore brought Ann back, and did not say so.

**Cause.** The option answers two refusals, and the operator had seen only one.

**Fix.** Where it stands in for an archive, this group's erasures hold, except for objects that `--ids` names. The restore names every such object, and says whether it is restored. No minted id of any group is revived, and a dry run knows that too.

**Cost.** The group's objects are read first even with the option. A namesake from a group with no archive takes a second restore.

**Test.** `ErasureTest.noRestoreBringsBack…`.
