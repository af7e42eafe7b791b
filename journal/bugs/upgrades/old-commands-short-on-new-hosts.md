# The `backup` and `export` of 0.3.0 exited 0 with objects missing, against upgraded hosts

**Found by** the clients tester, a model, who ran the cases of [two clusters of one name](../backups/backup-with-namesake.md) and of [a handover beneath an export](../backups/export-misses-handed-over.md) with the released commands.
The backup had 3,000 of 3,100 objects, and the export 767 of 1,500.

**Cause.** Both fixes were in the commands.

**Fix.** The old `backup` is refused while two of its sources share a name. For a listing, today's command says that it `rereads`. For any other reader, a page's server names the lists that it knows
to be finished, since it may have dropped their records. If the entrance host still counts one as unfinished, it answers `UNAVAILABLE` and names the upgrade. The old command repeats the call.
Once the host has heard, its stamp has changed, and the command reads the range again. If it does not hear, the command exits 1.

**Not taken.** Refusing the old command throughout a handover. One with a dark cluster lasts for days, which is when `object list --stranded` is needed.

**Left open in 0.3.1: `old-export-behind-a-balancer`.** The old command may take its stamps from a host that is behind, and its pages through one that is not. A page's request does not say which stamp it goes by, so the second host
cannot tell it from a sound one that began after the handover. By reading, it can also be short while the page's server is older than 0.3.1, or is a new primary that has not heard of the finish itself.

**Closed in 0.4.0.** A page is refused to any command that does not say `rereads`, and a backup to any that does not say `losses`. The two fields that 0.3.1 added between hosts are gone.
The cost is that every copy of the command must be upgraded.

**Tests.** `OlderCommandsTest`; `bin/test-refusal` runs the released `export`.
