# A rebuild of replicas could stop under lasting overload

The docs admitted it. The cause was found by reading, and shown on the scheduler alone; the first sighting has not been replayed on real hosts.

**Cause.** Compaction that has fallen behind does not wait, and was charged to the urgent class. Once it took over a quarter of the thread, that class
was for ever in debt, and while calls are refused a class has nothing but its floor. So a shard's last copy got no turn at all, and nor did the steps that other clusters wait for.

**Fix.** Such compaction is a tax (`WorkScheduler.tax`). It uses up the time to spare, and no class's floor.

**Cost.** Under such overload, urgent work takes its quarter from the clients.

**Test.** `WorkSchedulerTest.theyDoSoWhileCompactionTakesHalfOfTheThread`. The urgent class's share was 0 before.
