# The login recipe's last save failed as an uncaught exception

**Found by** two clients testers, both models, under load with faults on real hosts.

**How it showed.** A player logged in elsewhere, and the old server's last save failed. The exception reached the listener thread's handler for uncaught ones, which in some servers ends the process.
The game was not told which player it concerned. The player was handed on all the same, and nothing acknowledged was lost.

**Cause.** `Login` closes the `Player` in its `onWanted` listener, where nobody can catch what that throws.

**Fix.** It is caught, and given to `Presence.unsaved`. That has a default, which logs, so existing games compile.

**Not taken.** Calling `disconnect`. It runs at most once, may have run already, and cannot say why.

**Cost.** None.

**Test.** `LoginDuringTradeTest.aLastSaveThatFailsIsToldToTheGame`, which failed before.
