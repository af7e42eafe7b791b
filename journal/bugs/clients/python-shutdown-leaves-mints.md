# A Python game that cancelled every task left its mints

**Found by** a model tester, on real hosts. It came with [another fix](close-leaves-cancelled-mint.md).

**How it showed.** With mints under way, a game cancelled all tasks, or called `sys.exit()` in one. All 50 objects stayed, with ids that nobody knew.

**Cause.** The close waited for a task that began with the mint, and that task was cancelled too.

**First fix.** A mint that failed started that wait anew. But a withdrawal or deletion that was already running was cancelled for good: another model tester gave 30 mints up just before the shutdown, and all 30 objects stayed.

**Fix.** The wait, the withdrawal and the deletion each [start again](python-exit-hangs.md) if they are cancelled while the client is open, three times at most. That run then left none.

**Tests.** `test_even_if_the_game_cancels_every_task` and the one after it, in the Python client's tests.
