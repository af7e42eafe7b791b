# A Python game hung at its exit

**Found by** a model tester, on real hosts. One host of three was paused, saves timed out, and the games got Ctrl-C. Four of five never exited, with 0.4.0 too. So it was with no fault, if a task called `sys.exit()` during a release.

**Cause.** `asyncio.run` cancels every task and waits for them. That included the one which was letting the object go, and the game's `async with` waited for its work for ever.

**Fix.** That task starts again if it is cancelled, even before its first step. If its session has ended, or after three such starts, the release ends without it. All five games then exited, in both runs.

**Not taken.** Starting again without limit, since a game may cancel tasks until none is left.

**Tests.** `test_a_release_ends_though_the_game_cancels_every_task` and the one after it, in the Python client's tests.
