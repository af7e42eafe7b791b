# With a rack away, a restore closed the group and could not finish

**Found by** a tester, a model.

**How it showed.** One cluster had lost a rack and had no spare. The restore ended every session in every cluster, and then waited to save until the rack was back.

**Cause.** Before closing, it checked that every shard answered, and not that it could save.

**Fix.** A shard that is short of replicas must say that it can save. Otherwise the restore waits with the group open, and then gives up having changed nothing. A shard that
has all its replicas is not asked, so a restore can still clear out a group whose memory is tight.

**Left.** [A rack that goes after the closing](rack-lost-in-a-restore.md) is waited for with the group closed: it is half rewritten by then.

**Cost.** A class whose rules cannot be met must be mended with `class apply` first, even if `--rules` would have done it.

**Test.** `RestoreLimitsTest.oneThatCouldNotSaveLeavesTheGroupOpen`.
