# `apply` exited 0 though the cluster that it retired had been added back

**Found by** a model tester, on real hosts of 0.5.0. A run of the file's previous commit added the cluster back during the handover. The first run exited 0, the cluster was switched off, and it had the only copy of a later save.

**Cause.** A wait ended at its own version or any later one. The last check objected only to a cluster that was still retired.

**Fix.** `apply` [compares the group with its file again](../../one-plan-for-a-command.md), and exits 1 if anything differs. `--wait` had the same fault, as a review suspected, in `config` and `class` alike. It now fails if a later version has undone its change.

**Cost.** Two more calls. Nothing can stop a cluster from being added back after the command has exited.

**Test.** `GroupApplyTest.aWaitFailsIfAnotherOperatorUndoesItsChange`.
