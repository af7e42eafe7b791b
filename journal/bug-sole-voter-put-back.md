# With one or two hosts, a disk that is put back puts the controller back

**Open.** The docs admitted it as a limit.

**How it shows.** Such a cluster has one voter. If every host restarts and that one's disk is put back, it leads again without its last commits.

**Two runs.** In one the cluster is switched off at 12:00. In the other it runs until 13:00, and the voter's disk is put back to 12:00. Only voters keep the log, so no host has more of it in the second.
[Another cluster notices](bug-K6-rolled-back-disks.md) if it had heard of the later commits.

**What would end it,** for two hosts: the second noting on its disk how far the log has come, and the voter waiting for it after each restart. Either host's loss would then stop the controller. That was not attempted.

**Tests.** `controller.RestartTest.aSoleVoterThatIsPutBackDoesNotLeadWithoutWhatItForgot` has two hosts, and `RolledBackTest.anOlderStateIsNotGranted` has one. Both are expected to fail.
