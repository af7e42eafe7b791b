# A power cut that garbled a shared sector destroyed an acknowledged write on every replica

The docs admitted it as a limit, and a tester, a model, showed it on real hosts.

**Cause.** Each batch begins where the last one ended, so the device writes acknowledged bytes again. All members do that at the moment when the power fails.

**Fix.** [Each mark](K2-last-write-past-parity.md) has a copy of the page that the log ends in, and a restart puts it back. Above the mark, bad bytes in the page where the
unproven write began count as a tear, even if a later batch shows that they had synced. [The controller's log](../rollbacks/sole-voter-log-block-two-owners.md) has the same copy.

**Not taken: padding.** To 512 bytes it would not help, as the system writes whole pages and most devices have 4 KiB sectors. To 4 KiB, a lone save of
200 bytes would take twenty times the log, all of it garbage for compaction.

**Cost.** Up to 4 KiB more in a mark, and no further sync. A device that garbles more than the 4 KiB pages it was given is not covered.

**Tests.** `LogEndTest.aWriteThatGarblesItsFirstPage…`. Simulated disks garble the first page of a torn write in `StoreModelTest`, `LastWriteTest` and every seed.

The audit's part `sectors` garbles the whole shared page on real hosts.
