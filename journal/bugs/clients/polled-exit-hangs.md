# A polled C# game that exited after an await hung for ever

**Found by** a model tester, in three games of three. Each called `Environment.Exit` after its last save, and disposed of its client in `ProcessExit`.

**Cause.** `Poll` ended tasks, and so ran the game's code, while it held its lock. `Exit` waited there for the handler, whose `Dispose` waited for that lock on another thread.

**Fix.** The lock covers only the taking and reading of an event. Its task ends afterwards. The C++ layer already runs its callbacks unlocked.

**Cost.** One small object for each event.

**Test.** `LayerTests.OrByAThreadThatCodeInsidePollWaitsFor`.
