# A Python game that cancelled every task left its mints

**Found by** a model tester, on real hosts. It came with [another fix](bug-close-leaves-cancelled-mint.md).

**How it showed.** With mints under way, a game cancelled all tasks, or called `sys.exit()` in one. All 50 objects stayed, with ids that nobody knew.

**Cause.** The close waited for a task that began with the mint, and that task was cancelled too.

**Fix.** A mint that fails starts that wait anew.

**Left, from reading.** A deletion that was already running when all tasks were cancelled is not started again.

**Test.** `test_even_if_the_game_cancels_every_task`, in the Python client's tests.
