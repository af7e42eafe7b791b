# Adding a cluster that waited for `--current` stopped the one that served

**Found by** a model tester, on real hosts of 0.5.0.

**How it showed.** A lone cluster served beside a spare that had moved to other machines. `config add` of the spare exited 0. From then on no `survive: cluster` object was saved and no name was created, and the change could not be undone, since that took the spare's vote.

**Cause.** An added cluster consents by learning the base version, which a cluster may do while its disks are in doubt. The survey counted any reply as a live cluster.

**Fix.** `Surroundings.serves` replaces `answers` wherever a change is planned, and is false for a cluster that waits. `GroupSurvey.identify` refuses such a cluster with its own reason, which names the command. Both of a change's majorities are counted by the same test, so a dry run refuses too.

A new leader takes up to 2 s to know whether it must wait. A change that meets such a leader now surveys again until it knows. Counting it as live would leave the bug for those seconds. Counting it as dark would refuse a change, or pick a distant standby for good, after every restart.

**Cost.** Up to 2 s for a change just after some cluster's voters have restarted.

**Test.** `WaitingClusterTest`.
