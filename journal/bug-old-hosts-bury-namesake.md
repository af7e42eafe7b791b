# On 0.4.0's hosts, a restore advises options that do nothing

**Open. Found by** a model tester, once. After the advised `--revive-erased --ids`, the command warned that the namesake was left out, said "1 objects restored", and exited 0.

**Cause.** `RestoreCommand.revivesThroughMs` is 0 for old hosts, which is taken for a missing archive.

**No fix was built,** and it has no test. The command should refuse, and name the upgrade.
